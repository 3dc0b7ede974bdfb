//! The threads with which the driver shares the aircraft of one turn.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_runtime::process::{get_realtime_priority, set_permitted_priority};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// These take a fifth of the driver's thread. A turn waits for each worker that it has woken, which on a busy machine can
/// take longer than their work.
const DRIVER_AIRCRAFT: usize = 700;
const AIRCRAFT_PER_WORKER: usize = 300;
/// With more, the driver's own share of a turn is the limit.
const MAX_WORKER_COUNT: usize = 11;
/// A worker is woken for each such share of the remaining work, while commands are in flight.
const BUSY_WORK_PER_THREAD: Duration = Duration::from_micros(300);
/// The same otherwise. Waking it, and moving the aircraft's state to its core, costs about as much as a turn of heartbeats.
const IDLE_WORK_PER_THREAD: Duration = Duration::from_millis(4);
/// The driver works alone for this long, which shows what an item costs.
const SAMPLE_DURATION: Duration = Duration::from_micros(100);

pub struct Workers {
    pool: Option<ThreadPool>,
    /// Whether a command or a connection waits for the driver's turns.
    pub is_busy: bool,
}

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
        Ok(Self { pool: (worker_count > 0).then(|| builder.build()).transpose()?, is_busy: true })
    }

    /// Returns the result of `work` for each item, in their order. It uses this thread, and as many workers as the
    /// duration of the work is worth.
    pub fn map_items<T: Send, R: Send>(&self, items: Vec<T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
        let Some(pool) = &self.pool else { return items.into_iter().map(work).collect() };
        let (start_time, mut results, mut items) = (Instant::now(), Vec::with_capacity(items.len()), items.into_iter());
        let work_per_thread = if self.is_busy { BUSY_WORK_PER_THREAD } else { IDLE_WORK_PER_THREAD };
        let helper_count = loop {
            let Some(item) = items.next() else { return results };
            results.push(work(item));
            let elapsed = start_time.elapsed();
            let remaining = elapsed.mul_f64(items.len() as f64 / results.len() as f64);
            if elapsed >= SAMPLE_DURATION && remaining >= 2 * work_per_thread {
                break remaining.div_duration_f64(work_per_thread) as usize - 1;
            }
        };
        let mut slots = Vec::from_iter(items.map(|item| (Some(item), None)));
        let remaining = Mutex::new(slots.chunks_mut(2));
        let take_chunk = || remaining.lock().unwrap_or_else(PoisonError::into_inner).next();
        let run_chunks =
            || std::iter::from_fn(take_chunk).flatten().for_each(|(item, result)| *result = item.take().map(&work));
        pool.in_place_scope(|scope| {
            (0..helper_count.min(pool.current_num_threads())).for_each(|_| scope.spawn(|_| run_chunks()));
            run_chunks();
        });
        results.extend(slots.into_iter().filter_map(|(_, result)| result));
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_has_its_result_in_its_order() {
        for (worker_count, item_count) in [(0, 500), (3, 0), (3, 31), (3, 501)] {
            let add_one = |item| {
                std::thread::sleep(SAMPLE_DURATION / 2);
                item + 1
            };
            let results = Workers::with_count(worker_count).unwrap().map_items((0..item_count).collect(), add_one);
            assert_eq!(results, Vec::from_iter(1..=item_count));
        }
    }
}
