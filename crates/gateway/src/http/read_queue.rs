//! Keeps the readers from filling the run queue of the threads that take commands.
//!
//! A runtime runs its tasks in turn, so each step of a command would wait for a step of every reader. Readers therefore
//! start one at a time, each after the tasks that were ready before it.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::Mutex;

use super::refusal::is_needed_for_commands;

pub async fn wait_for_turn(State(queue): State<Arc<Mutex<()>>>, request: Request, next: Next) -> Response {
    if !is_needed_for_commands(request.method().as_str(), request.uri().path()) {
        let _guard = queue.lock().await;
        tokio::task::yield_now().await;
    }
    next.run(request).await
}
