//! Writing metrics whose values are read at the moment of a scrape.

use std::fmt;

use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;

/// A name, its help text and its value.
pub type Figure = (&'static str, &'static str, u64);

/// Writes one metric that has no labels.
pub fn write(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

/// Writes each figure as a gauge.
pub fn write_gauges(
    encoder: &mut DescriptorEncoder<'_>,
    figures: impl IntoIterator<Item = Figure>,
) -> fmt::Result {
    figures.into_iter().try_for_each(|(name, help, value)| {
        write(encoder, name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)))
    })
}
