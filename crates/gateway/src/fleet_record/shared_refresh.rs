//! Lets concurrent requests share one read of the fleet record.

use std::sync::Arc;

use gerrow_api::ApiError;
use tokio::sync::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct SharedRefresh {
    /// When the latest successful refresh started. Its lock is held during a refresh, which serves all requests before it.
    start_time: Arc<Mutex<Option<Instant>>>,
}

impl SharedRefresh {
    /// Returns once a refresh that started after `time` has ended, and runs `refresh` if none has.
    pub async fn wait_for_refresh(
        &self,
        time: Instant,
        refresh: impl Future<Output = Result<(), ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        let mut latest_time = self.start_time.clone().lock_owned().await;
        if *latest_time > Some(time) {
            return Ok(());
        }
        // It outlives its request, which may have used up its timeout in the queue.
        let task = async move {
            let start_time = Instant::now();
            refresh.await.map(|()| *latest_time = Some(start_time))
        };
        tokio::spawn(task).await.map_err(|error| ApiError::Unavailable(format!("can't check tokens: {error}")))?
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_succeed_again_after_a_refresh_that_outlasted_their_timeout() {
        let (shared, outage_end) = (Arc::new(SharedRefresh::default()), Instant::now() + Duration::from_secs(4));
        let refresh = move || async move {
            sleep(outage_end.saturating_duration_since(Instant::now()) + Duration::from_millis(400)).await;
            Ok(())
        };
        let mut requests = Vec::new();
        for _ in 0..100 {
            let shared = shared.clone();
            let request = async move { shared.wait_for_refresh(Instant::now(), refresh()).await };
            requests.push(tokio::spawn(timeout(Duration::from_secs(3), request)));
            sleep(Duration::from_millis(100)).await;
        }
        for request in requests.split_off(40) {
            assert_eq!(request.await.unwrap(), Ok(Ok(())));
        }
    }
}
