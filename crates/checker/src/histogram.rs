//! A mergeable distribution.

use serde::{Serialize, Serializer};

/// Holds values to three significant digits, and the maximum exactly. It serializes as its percentiles.
#[derive(Clone, Debug)]
pub struct Histogram {
    buckets: hdrhistogram::Histogram<u64>,
    max: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { buckets: hdrhistogram::Histogram::new(3).expect("3 significant digits are supported"), max: 0 }
    }
}

impl Histogram {
    pub fn record_value(&mut self, value: u64) {
        self.record_values(value, 1);
    }

    fn record_values(&mut self, value: u64, count: u64) {
        self.buckets.record_n(value.min(u64::MAX >> 8), count).expect("the histogram resizes itself");
        self.max = self.max.max(value);
    }

    pub fn merge_histogram(&mut self, other: &Self) {
        self.buckets.add(&other.buckets).expect("the histogram resizes itself");
        self.max = self.max.max(other.max);
    }

    pub fn get_quantile(&self, quantile: f64) -> u64 {
        self.buckets.value_at_quantile(quantile).min(self.max)
    }

    pub fn get_max(&self) -> u64 {
        self.max
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.len()
    }

    /// Returns each bucket that holds a value, with its count.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.buckets.iter_recorded().map(|bucket| (bucket.value_iterated_to().min(self.max), bucket.count_at_value()))
    }
}

/// The inverse of [`Histogram::iter_buckets`].
impl FromIterator<(u64, u64)> for Histogram {
    fn from_iter<I: IntoIterator<Item = (u64, u64)>>(buckets: I) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(value, count)| histogram.record_values(value, count));
        histogram
    }
}

impl Serialize for Histogram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let quantiles = [("p50", 0.5), ("p99", 0.99), ("p999", 0.999)];
        let entries = quantiles.map(|(name, quantile)| (name, self.get_quantile(quantile)));
        serializer.collect_map(entries.into_iter().chain([("max", self.max), ("count", self.get_count())]))
    }
}
