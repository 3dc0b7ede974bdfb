//! The threads with which the driver shares the aircraft of one turn.

use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use gerrow_runtime::process::{get_realtime_priority, set_permitted_priority};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// These take a fifth of the driver's thread. A turn waits for each worker that it has woken, which on a busy machine can
/// take longer than their work.
const DRIVER_AIRCRAFT: usize = 700;
const AIRCRAFT_PER_WORKER: usize = 300;
/// With more, the driver's own share of a turn is the limit.
const MAX_WORKER_COUNT: usize = 11;
/// A worker is woken only for this many items, since that costs as much as a few of them.
const ITEMS_PER_THREAD: usize = 16;

pub struct Workers(Option<ThreadPool>);

impl Workers {
    /// Leaves half of the cores to the journal, the replication and the API.
    pub fn new(aircraft_count: usize) -> Result<Self> {
        let spare_core_count = (std::thread::available_parallelism()?.get() / 2).saturating_sub(1);
        let worker_count = aircraft_count.saturating_sub(DRIVER_AIRCRAFT) / AIRCRAFT_PER_WORKER;
        Self::with_count(worker_count.min(MAX_WORKER_COUNT).min(spare_core_count))
    }

    fn with_count(worker_count: usize) -> Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(worker_count).thread_name(|_| "aircraft".into());
        // The driver waits for its workers, so they need its priority.
        let priority = get_realtime_priority();
        let builder = builder.start_handler(move |_| set_permitted_priority(priority));
        Ok(Self((worker_count > 0).then(|| builder.build()).transpose()?))
    }

    /// Returns the result of `work` for each item, in their order. It uses this thread, and as many workers as the number
    /// of items is worth.
    pub fn map_items<T: Send, R: Send>(&self, items: Vec<T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
        let helper_count = (items.len() / ITEMS_PER_THREAD).saturating_sub(1);
        let Some(pool) = self.0.as_ref().filter(|_| helper_count > 0) else {
            return items.into_iter().map(work).collect();
        };
        let mut slots = Vec::from_iter(items.into_iter().map(|item| (Some(item), None)));
        let remaining = Mutex::new(slots.chunks_mut(2));
        let take_chunk = || remaining.lock().unwrap_or_else(PoisonError::into_inner).next();
        let run_chunks =
            || std::iter::from_fn(take_chunk).flatten().for_each(|(item, result)| *result = item.take().map(&work));
        pool.in_place_scope(|scope| {
            (0..helper_count.min(pool.current_num_threads())).for_each(|_| scope.spawn(|_| run_chunks()));
            run_chunks();
        });
        slots.into_iter().filter_map(|(_, result)| result).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_has_its_result_in_its_order() {
        for (worker_count, item_count) in [(0, 500), (3, 0), (3, 31), (3, 501)] {
            let results =
                Workers::with_count(worker_count).unwrap().map_items((0..item_count).collect(), |item| item + 1);
            assert_eq!(results, Vec::from_iter(1..=item_count));
        }
    }
}
