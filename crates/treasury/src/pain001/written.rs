//! Reads back a file that release 0.4.0 wrote for the bank. Its record of a run has no amounts and no time.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use marrowgate_types::Amount;
use quick_xml::Reader;
use quick_xml::events::Event;

use crate::Treasury;

/// What such a file pays.
#[derive(Debug, PartialEq, Eq)]
pub struct Written {
    /// The first number of its run.
    pub first: u64,
    /// When that was closed, in seconds since 1970.
    pub closed_s: u64,
    /// The number, the amount and the IBAN of each payment.
    pub payments: Vec<(u64, Amount, String)>,
}

impl Written {
    /// None unless `xml` is a whole file of 0.4.0 for this `treasury`.
    pub fn read(xml: &str, treasury: Treasury, decimals: u8) -> Option<Self> {
        let mut texts = texts_of(xml)?;
        let [ids, times, references, amounts, ibans] =
            TAGS.map(|it| texts.remove(it).unwrap_or_default());
        let first = ids.first()?.strip_prefix(&treasury.bank_reference("RUN-"))?.parse().ok()?;
        let closed =
            humantime::parse_rfc3339(times.first()?).ok()?.duration_since(UNIX_EPOCH).ok()?;
        let payments =
            references.iter().zip(amounts).zip(ibans).map(|((reference, coins), iban)| {
                // A currency may have more decimal places than a coin.
                let coins = if coins.contains('.') {
                    coins.trim_end_matches('0').trim_end_matches('.')
                } else {
                    &coins
                };
                Some((
                    treasury.cash_out_number(reference)?,
                    Amount::from_coins(coins, decimals).ok()?,
                    iban,
                ))
            });
        Some(Self { first, closed_s: closed.as_secs(), payments: payments.collect::<Option<_>>()? })
    }
}

const TAGS: [&str; 5] = ["/MsgId", "/CreDtTm", "/EndToEndId", "/InstdAmt", "/CdtrAcct/Id/IBAN"];

/// The texts of the elements whose paths end with each of the [`TAGS`].
fn texts_of(xml: &str) -> Option<HashMap<&'static str, Vec<String>>> {
    let (mut reader, mut path, mut texts) =
        (Reader::from_str(xml), String::new(), HashMap::<_, Vec<_>>::new());
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) => path.extend(["/", tag.name().as_ref()]),
            Event::End(_) => path.truncate(path.rfind('/')?),
            Event::Text(text) => {
                if let Some(tag) = TAGS.into_iter().find(|tag| path.ends_with(tag)) {
                    texts.entry(tag).or_default().push(text.trim().to_owned());
                }
            }
            Event::Eof => return path.is_empty().then_some(texts),
            _ => {}
        }
    }
}
