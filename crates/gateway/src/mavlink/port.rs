//! The task of one aircraft's port. It never waits for the leader, so that telemetry goes on and the socket's buffer
//! stays empty.

use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use gerrow_api::ApiError;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_mavlink::{CommandFrame, Job, JobResult, LeaderRequest, LeaderResponse, Outcome, Port, SettingFrame};
use gerrow_record::CommandId;
use gerrow_uplink::DEFAULT_TTL_MS;
use tokio::time::{Instant, MissedTickBehavior};

use super::socket::Socket;
use crate::Gateway;

const TELEMETRY_PERIOD: Duration = Duration::from_millis(200);
const TELEMETRY_PERIODS_PER_HEARTBEAT: u64 = 5;
/// The time to live, and time for the proof of an expiry to arrive.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64 + 5_000);
/// How long a command for a shared system ID waits for its copies, so that all are denied and no aircraft wins a race.
const COPY_DELAY: Duration = Duration::from_millis(100);
const CHANGE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct PortTask {
    pub gateway: Gateway,
    pub aircraft: u32,
}

pub fn read_machine_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl PortTask {
    /// With no client, no timer runs and the task waits for a datagram only.
    pub async fn serve_clients(self, socket: Socket, mut port: Port) {
        let mut telemetry_timer = tokio::time::interval(TELEMETRY_PERIOD);
        telemetry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut forwarded_frames, mut ticket_requests) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut jobs = FuturesUnordered::new();
        let get_status = || self.gateway.get_aircraft_detail(self.aircraft).ok();
        let mut period_count: u64 = 0;
        loop {
            tokio::select! {
                result = socket.receive_datagram() => if let Ok((arrival, datagram)) = result {
                    let frames = port.handle_datagram(read_machine_time(), arrival, &datagram, get_status);
                    forwarded_frames.extend(frames.into_iter().map(|frame| self.forward_frame(frame)));
                },
                Some((frame, response)) = forwarded_frames.next() => {
                    port.handle_response(read_machine_time(), Some(&frame), response);
                }
                Some(Ok(response)) = ticket_requests.next() => port.handle_response(read_machine_time(), None, response),
                Some(result) = jobs.next() => port.finish_job(read_machine_time(), result),
                _ = telemetry_timer.tick(), if port.has_clients() => {
                    let (now, status) = (read_machine_time(), get_status());
                    if period_count.is_multiple_of(TELEMETRY_PERIODS_PER_HEARTBEAT) {
                        port.broadcast_heartbeat(now, status.as_ref());
                        ticket_requests.push(self.call_leader(LeaderRequest::ListTickets { aircraft: self.aircraft }));
                    }
                    period_count += 1;
                    port.poll_uploads(now);
                    status.inspect(|status| port.broadcast_state(now, status));
                }
            }
            jobs.extend(port.take_job().map(|job| self.perform_job(job)));
            port.drain_datagrams(|address, datagram| socket.send_datagram(address, datagram));
        }
    }

    async fn perform_job(&self, job: Job) -> JobResult {
        let outcome = match job.change {
            Some(frame) => self.change_setting(frame).await,
            None => None,
        };
        let reply = self.gateway.query_leader(Operation::GetSettings { aircraft: self.aircraft }).await;
        JobResult { outcome, settings: if let Ok(Reply::Settings(settings)) = reply { Some(settings) } else { None } }
    }

    async fn change_setting(&self, frame: SettingFrame) -> Option<Result<Outcome, gerrow_mavlink::Reply>> {
        let deadline = Instant::now() + Duration::from_millis(DEFAULT_TTL_MS.into());
        loop {
            let response = match self.gateway.get_group().find_clock_error() {
                Some(error) => Err(error),
                None => self.call_leader(LeaderRequest::ChangeSetting(frame.clone())).await,
            };
            return match response {
                Ok(LeaderResponse::Pending(id)) => {
                    Some(self.wait_for_outcome(&id).await.map_err(gerrow_mavlink::Reply::report_unknown))
                }
                Ok(LeaderResponse::Finished { reply: Some(reply), .. }) if !reply.is_final() => {
                    if Instant::now() >= deadline {
                        // Another replica may still submit its copy of the frame.
                        return Some(Err(gerrow_mavlink::Reply::report_unknown(reply.text)));
                    }
                    tokio::time::sleep(CHANGE_RETRY_INTERVAL).await;
                    continue;
                }
                Ok(LeaderResponse::Finished { reply, .. }) => reply.map(Err),
                Ok(LeaderResponse::StaleTimestamp(_)) => None,
                Err(error) => Some(Err(error.into())),
            };
        }
    }

    async fn wait_for_outcome(&self, id: &CommandId) -> Result<Outcome, ApiError> {
        let command = self.gateway.wait_for_outcome(id, OUTCOME_TIMEOUT).await?;
        Ok(Outcome { id: command.id, state: command.state, reason: command.reason })
    }

    async fn forward_frame(&self, frame: CommandFrame) -> (CommandFrame, LeaderResponse) {
        let response = self.fetch_final_response(&frame).await.unwrap_or_else(LeaderResponse::from);
        (frame, response)
    }

    async fn fetch_final_response(&self, frame: &CommandFrame) -> Result<LeaderResponse, ApiError> {
        // The frame's arrival time may be wrong by any amount.
        if let Some(error) = self.gateway.get_group().find_clock_error() {
            return Err(error);
        }
        if frame.has_other_receivers() {
            self.call_leader(LeaderRequest::Announce(frame.clone())).await?;
            tokio::time::sleep(COPY_DELAY).await;
        }
        let outcome = match self.call_leader(LeaderRequest::Interpret(frame.clone())).await {
            Ok(LeaderResponse::Pending(id)) => self.wait_for_outcome(&id).await,
            Ok(response) => return Ok(response),
            Err(error) => Err(error),
        };
        self.call_leader(LeaderRequest::Conclude(frame.clone(), outcome.map_err(Into::into))).await
    }

    async fn call_leader(&self, request: LeaderRequest) -> Result<LeaderResponse, ApiError> {
        match self.gateway.get_group().call_leader(Operation::Mavlink(Box::new(request))).await? {
            Reply::Mavlink(response) => Ok(response),
            _ => unreachable!("a MAVLink operation gets a MAVLink reply"),
        }
    }
}
