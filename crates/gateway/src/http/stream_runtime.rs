//! Keeps the event streams off the threads that take commands.
//!
//! A runtime runs its tasks in turn, so each step of a command would wait for a step of every stream. The task of a
//! stream therefore moves to a second runtime, with its encoding, compression and writes.

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::OnceLock;
use std::task::Poll;

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};

/// On a busy core, a stream gets a third of the time of a thread that handles a command.
const NICE_INCREMENT: i32 = 5;

static RUNTIME: OnceLock<Runtime> = OnceLock::new();

thread_local! {
    /// Set by the task that this thread is polling.
    static IS_MOVE_REQUESTED: Cell<bool> = const { Cell::new(false) };
}

pub fn start_runtime() -> Result<()> {
    if RUNTIME.get().is_none() {
        let mut builder = Builder::new_multi_thread();
        builder.on_thread_start(|| _ = rustix::process::nice(NICE_INCREMENT));
        let runtime = builder.worker_threads(2).thread_name("streams").enable_time().build()?;
        RUNTIME.set(runtime).unwrap_or_else(Runtime::shutdown_background);
    }
    Ok(())
}

/// Runs `task` on the current runtime until it calls [`move_current_task`].
pub fn spawn_movable_task(task: impl Future<Output = ()> + Send + 'static) {
    let mut task = Box::pin(task);
    tokio::spawn(async move {
        let is_moving = poll_fn(|context| {
            IS_MOVE_REQUESTED.set(false);
            match task.as_mut().poll(context) {
                Poll::Ready(()) => Poll::Ready(false),
                Poll::Pending if IS_MOVE_REQUESTED.get() && RUNTIME.get().is_some() => Poll::Ready(true),
                Poll::Pending => Poll::Pending,
            }
        });
        if let (true, Some(runtime)) = (is_moving.await, RUNTIME.get()) {
            runtime.spawn(task);
        }
    });
}

/// Continues on the streams' runtime, if the task is from [`spawn_movable_task`].
pub async fn move_current_task() {
    IS_MOVE_REQUESTED.set(true);
    tokio::task::yield_now().await;
}

/// Spawns the requests of an HTTP/2 connection.
#[derive(Clone)]
pub struct MovableExecutor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for MovableExecutor {
    fn execute(&self, task: F) {
        spawn_movable_task(task);
    }
}
