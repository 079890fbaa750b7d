//! A secret ballot's record, for the trustees who must check it before they decrypt.
//!
//! A node has no such route, since there a program gathers the record from whole blocks. Those hold
//! everyone's payments, so the gateway gathers it, and hands over only the record.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use marrowgate_api::{CallRequest, ErrorCode};
use marrowgate_treasury::Reader;
use marrowgate_treasury::secret::{
    Meeting, RecordWriter, SecretBallot, SecretError, fetch_head, fetch_votes,
};
use marrowgate_types::{Address, encode};
use tokio::sync::{Semaphore, mpsc};

use crate::Gateway;
use crate::passes::Caller;
use crate::reply::{Freshness, Refusal, Reply};
use crate::request::Asked;
use crate::table::Standing;

/// Gathering one reads every block that has a vote.
static AT_ONCE: Semaphore = Semaphore::const_new(4);
const PIECE_BYTES: usize = 64 << 10;
const PIECES_AHEAD: usize = 16;

/// The body of a reply, which a slow reader holds up.
struct Pieces(mpsc::Sender<io::Result<Bytes>>);

impl Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = Ok(Bytes::copy_from_slice(bytes));
        let sent = tokio::task::block_in_place(|| self.0.blocking_send(piece));
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Gateway {
    /// Whether `key` is a trustee of one of these meetings.
    pub(crate) async fn is_trustee(&self, key: Address, meetings: &[String]) -> Reply<bool> {
        for id in meetings {
            let call = CallRequest::new("meeting", encode(id));
            let meeting: Option<Meeting> = self.own_view(self.treasury.ballots, &call).await?;
            if meeting.is_some_and(|it| it.panel.trustees.contains(&key)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) async fn record(self: &Arc<Self>, asked: &Asked<'_>, mut caller: Caller) -> Reply {
        let id = String::from_utf8(asked.bytes("id")?).unwrap_or_default();
        self.check(&mut caller, Standing::Holder).await?;
        let call = CallRequest::new("secret", encode(&id));
        let ballot: Option<SecretBallot> = self.own_view(self.treasury.ballots, &call).await?;
        let meeting = ballot.map(|it| it.secrecy.meeting).filter(|it| self.meetings.contains(it));
        if !self.is_trustee(caller.pass.account, meeting.as_slice()).await? {
            return Err(Refusal::denied(
                "a gateway gives a ballot's record only to its trustees, and only if it was started \
                 with their --meeting",
            ));
        }
        let turn = AT_ONCE.try_acquire().map_err(|_| {
            Refusal::busy("the gateway is gathering other records", Duration::from_secs(10))
        })?;
        let reader = Reader::new(self.nodes.client(), self.treasury);
        let (head, anchors) = fetch_head(&reader, &id).await.map_err(|error| match error {
            SecretError::NotTallied => Refusal::new(ErrorCode::NotFound, error),
            _ => Refusal::of(ErrorCode::NotReady),
        })?;
        let (pieces, mut body) = mpsc::channel(PIECES_AHEAD);
        tokio::spawn(async move {
            let out = BufWriter::with_capacity(PIECE_BYTES, Pieces(pieces.clone()));
            let written: Result<_, Box<dyn std::error::Error + Send + Sync>> = async {
                let mut writer = RecordWriter::new(out, &head, &anchors)?;
                let add = |votes: &[_], _| writer.add(votes).map_err(Box::from);
                fetch_votes::<Box<dyn std::error::Error + Send + Sync>>(&reader, &id, add).await?;
                Ok(writer.finish().map(drop)?)
            }
            .await;
            // This cuts the connection, so that no part passes for the whole.
            if let Err(error) = written {
                tracing::warn!("a trustee did not get the record of {id:?}: {error}");
                _ = pieces.send(Err(io::ErrorKind::Interrupted.into())).await;
            }
            drop(turn);
        });
        let body = futures_util::stream::poll_fn(move |context| body.poll_recv(context));
        Ok(Freshness::default().reply("application/json", Body::from_stream(body)))
    }
}
