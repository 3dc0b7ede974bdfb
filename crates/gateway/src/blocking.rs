//! Blocking work inside a task.

/// At the limit of threads, Tokio queues blocking work if its pool has a thread, and otherwise panics, which ends the calling
/// task for good. So the start fails instead. The telemetry's work in each second then keeps a thread from expiring.
pub fn start_first_thread() -> anyhow::Result<()> {
    let result = std::panic::catch_unwind(|| drop(tokio::task::spawn_blocking(|| ())));
    result.map_err(|_| anyhow::anyhow!("cannot start a thread; raise `ulimit -u` (TasksMax= under systemd)"))
}

/// Runs `work` on this thread, while another takes over its tasks. The runtime can shut down meanwhile, after which a timer
/// would panic. The task therefore yields afterwards, and a runtime that has shut down drops it there.
pub async fn run_blocking<T>(work: impl FnOnce() -> T) -> T {
    let result = tokio::task::block_in_place(work);
    tokio::task::yield_now().await;
    result
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn task_ends_after_work_during_which_the_runtime_has_shut_down() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let ((step_sender, steps), (shutdown_sender, shutdown)) = (mpsc::channel(), mpsc::channel::<()>());
        // The shutdown drops this task, and so ends the other's work.
        runtime.spawn(async move {
            let _sender = shutdown_sender;
            std::future::pending::<()>().await
        });
        runtime.spawn(async move {
            run_blocking(|| (step_sender.send("blocked"), { shutdown }.recv())).await.0.unwrap();
            step_sender.send("resumed").unwrap();
        });
        assert_eq!(steps.recv(), Ok("blocked"));
        drop(runtime);
        assert_eq!(steps.recv(), Err(mpsc::RecvError));
    }
}
