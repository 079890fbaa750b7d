//! The host's functions on ristretto255, by which a contract checks secret votes and adds them.

use marrowgate_ballot::vote::{self, Terms};
use marrowgate_ballot::{ONE, Term, sum};
use marrowgate_types::Fuel;
use marrowgate_vm::{Guest, GuestError};

use crate::Limit;
use crate::rules::costs::SumPrice;
use crate::runtime::answer::Answer;
use crate::runtime::host::{ABSENT, Host};
use crate::runtime::nest::Exchange;

impl Host {
    /// A check fits no step. So it first asks the [nest](super::nest) for room, and pauses as a `call` does.
    pub(super) fn vote_check(&mut self, args: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        let ([terms, vote, len], price) = (args, self.prices().vote_check);
        if !self.may_call {
            return Err(self.too_long().into());
        }
        let terms =
            Terms::decode(&guest.read_array(terms)?).filter(|it| it.bytes() == len as usize);
        let fuel = price.of(terms.map_or(0, |it| it.points()));
        if !matches!(self.exchange, Some(Exchange::HasRoom)) {
            self.exchange = Some(Exchange::WantsRoom(fuel));
            return Err(GuestError::OutOfFuel.into());
        }
        guest.charge(fuel)?;
        self.exchange = None;
        let Some(terms) = terms else { return Ok(0) };
        Ok(vote::check(&terms, &guest.read_vec(vote, len)?).into())
    }

    pub(super) fn ristretto_sum(&mut self, args: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        let ([terms, count, out], price) = (args, self.prices().ristretto_sum);
        let fits = |fuel: Fuel| {
            self.rulebook.limits.check(Limit::SumFuel, fuel.0.try_into().unwrap_or(usize::MAX))
        };
        let for_points = price.points.of(count as usize);
        fits(for_points)?;
        guest.charge(for_points)?;
        let bytes = guest.read_vec(terms, count * size_of::<Term>() as u32)?;
        let terms = bytes.as_chunks().0.as_chunks().0;
        let for_factors = price_of_factors(&price, terms);
        fits(for_points + for_factors)?;
        guest.charge(for_factors)?;
        let Some(total) = sum(terms) else { return Ok(ABSENT) };
        guest.write(out, &total)?;
        Ok(0)
    }
}

fn price_of_factors(price: &SumPrice, terms: &[Term]) -> Fuel {
    let factors = terms.iter().filter(|[factor, _]| *factor != ONE);
    let each = factors.map(|[it, _]| if it[8..] == [0; 24] { price.short } else { price.long });
    each.reduce(|a, b| a + b).map_or(Fuel::ZERO, |all| price.any_factors + all)
}
