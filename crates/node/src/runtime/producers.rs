//! The metrics of every producer's health, as this node sees it.

use std::fmt;

use marrowgate_api::distinct_names;
use marrowgate_http::figures;
use marrowgate_replica::{Condition, ProducerView, Strain, View};
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

fn seconds(ms: impl Into<i128>) -> ConstGauge<f64> {
    ConstGauge::new(ms.into() as f64 / 1e3)
}

/// What is not known is left out, which an alert can tell from a zero.
fn is_known(producer: &ProducerView) -> bool {
    producer.condition != Condition::Unknown
}

pub(super) fn write(out: &mut DescriptorEncoder<'_>, view: &View) -> fmt::Result {
    for (name, help, quorum) in [
        (
            "final_margin",
            "Producers that may yet fail before finality stops",
            view.epoch().committee.final_quorum(),
        ),
        (
            "block_margin",
            "Producers that may yet fail before blocks stop",
            view.epoch().committee.majority(),
        ),
    ] {
        if view.producers.iter().all(is_known) {
            figures::write(out, name, help, ConstGauge::new(i64::from(view.margin(quorum))))?;
        }
    }
    if let Some(error_ms) = view.own_health().and_then(|it| it.clock_error_ms) {
        let help = "How far this node's clock is ahead of the time that the producers keep";
        figures::write(out, "clock_error_seconds", help, seconds(error_ms))?;
    }
    let names = distinct_names(view.epoch().committee.names().iter());
    let mut each = Each { out, names, view };
    each.write("producer_healthy", "1 if it votes in good time", |it| {
        is_known(it).then(|| ConstGauge::new(i64::from(it.condition == Condition::Healthy)))
    })?;
    each.write("producer_height", "The last block that it is known to have", |it| {
        Some(ConstGauge::new(i64::try_from(it.height?.0).ok()?))
    })?;
    each.write("producer_missed_turns", "Its rounds that the chain has skipped", |it| {
        Some(ConstCounter::new(it.missed_turns))
    })?;
    each.write("producer_vote_delay_seconds", "From a proposal to its first vote", |it| {
        it.vote_delay_ms.map(seconds)
    })?;
    each.write("producer_round_trip_seconds", "The last round trip to it", |it| {
        it.round_trip_ms.map(seconds)
    })?;
    each.write("producer_clock_error_seconds", "How far its clock is ahead", |it| {
        it.clock_error_ms.map(seconds)
    })?;
    each.write("producer_sync_seconds", "How long it takes to save a vote", |it| {
        Some(seconds(it.vitals?.sync_ms))
    })?;
    each.write("producer_processor_wait_ratio", "The share of time that it lacks a core", |it| {
        Some(seconds(it.vitals?.processor_wait_ms))
    })?;
    each.write("producer_link_delay_seconds", "Its median round trip to the others", |it| {
        Some(seconds(it.vitals?.link_delay_ms))
    })?;
    each.write("producer_backlog_bytes", "The median of what it has yet to send to each", |it| {
        Some(ConstGauge::new(it.vitals?.backlog_bytes))
    })?;
    Strain::ALL.into_iter().try_for_each(|(strain, part)| {
        let help = format!("1 if its {part} cannot keep up");
        each.write(&format!("producer_{part}_strained"), &help, |it| {
            it.vitals.map(|_| ConstGauge::new(i64::from(it.strain == Some(strain))))
        })
    })
}

struct Each<'a, 'b> {
    out: &'a mut DescriptorEncoder<'b>,
    names: Vec<String>,
    view: &'a View,
}

impl Each<'_, '_> {
    /// Writes one metric for every producer of which it is known.
    fn write<M: EncodeMetric>(
        &mut self,
        name: &str,
        help: &str,
        metric: impl Fn(&ProducerView) -> Option<M>,
    ) -> fmt::Result {
        let all = self.names.iter().zip(&self.view.producers);
        let known: Vec<_> = all.filter_map(|(named, it)| Some((named, metric(it)?))).collect();
        let Some((_, first)) = known.first() else { return Ok(()) };
        let mut family = self.out.encode_descriptor(name, help, None, first.metric_type())?;
        known.iter().try_for_each(|(named, metric)| {
            metric.encode(family.encode_family(&[("producer", named.as_str())])?)
        })
    }
}
