//! Submits commands to a gateway's replicas, checks each reply, and prints one line of JSON. Exit 1: a reply was wrong.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};
use serde_json::json;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',')]
    urls: Vec<String>,
    #[arg(long)]
    aircraft_count: usize,
    #[arg(long, default_value_t = usize::MAX)]
    request_count: usize,
    /// No request starts after this time.
    #[arg(long, default_value_t = 10.0)]
    duration_s: f64,
    /// Requests a second, whose latency counts from their scheduled time. Without it, each connection sends at once.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 1)]
    connection_count: usize,
    /// The skew across aircraft. Without it, they get their commands in turn.
    #[arg(long)]
    zipf: Option<f64>,
    /// Commands in each request. Above 1, it is a batch.
    #[arg(long, default_value_t = 1)]
    batch_size: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Submission {
    aircraft: usize,
    id: String,
    action: String,
    value: Option<f32>,
}

#[derive(Debug, Deserialize)]
struct Command {
    #[serde(flatten)]
    submission: Submission,
    state: String,
    position: Option<u64>,
    bound_frame: Option<u64>,
    executed_frame: Option<u64>,
}

#[derive(Deserialize)]
struct CommandResult {
    status: u16,
    command: Option<Command>,
}

#[derive(Deserialize)]
struct BatchReply {
    results: Vec<CommandResult>,
}

struct Outcome {
    /// `None` after a 429.
    command: Option<Command>,
    latency: Duration,
}

fn send_request(agent: &ureq::Agent, url: &str, submissions: &[Submission]) -> Result<Vec<CommandResult>> {
    if let [Submission { aircraft, id, action, value }] = submissions {
        let request = agent.post(format!("{url}/v1/aircraft/{aircraft}/commands?wait_ms=15000"));
        let mut response = request.send_json(json!({"id": id, "action": action, "value": value}))?;
        let (status, body) = (response.status().as_u16(), response.body_mut().read_to_vec()?);
        let command = (status == 200).then(|| serde_json::from_slice(&body)).transpose()?;
        return Ok(vec![CommandResult { status, command }]);
    }
    let body = json!({"commands": submissions}).to_string();
    let reply = agent.post(format!("{url}/v1/commands?wait_ms=15000")).send(body)?.body_mut().read_to_vec()?;
    Ok(serde_json::from_slice::<BatchReply>(&reply)?.results)
}

fn create_submission(index: usize, aircraft: usize) -> Submission {
    let (action, value) =
        if index % 10 == 9 { ("release-cargo", None) } else { ("set-heading", Some((index % 360) as f32)) };
    Submission { aircraft, id: format!("{:032x}", rand::random::<u128>()), action: action.into(), value }
}

struct Load {
    arguments: Arguments,
    aircraft_weights: Option<WeightedIndex<f64>>,
    start_time: Instant,
    next_index: AtomicUsize,
}

impl Load {
    /// Returns the commands of the next request once it is due, and that time.
    fn wait_for_request(&self) -> Option<(Vec<Submission>, Instant)> {
        let Arguments { aircraft_count, request_count, duration_s, rate, batch_size, .. } = self.arguments;
        let request_index = self.next_index.fetch_add(1, Ordering::Relaxed);
        let elapsed_s = self.start_time.elapsed().as_secs_f64();
        let due_s = rate.map_or(elapsed_s, |rate| request_index as f64 / rate);
        if request_index >= request_count || due_s.max(elapsed_s) >= duration_s {
            return None;
        }
        let submissions = Vec::from_iter((request_index * batch_size..).take(batch_size).map(|index| {
            let drawn = self.aircraft_weights.as_ref().map(|weights| weights.sample(&mut rand::rng()));
            create_submission(index, drawn.unwrap_or(index % aircraft_count))
        }));
        let due_time = self.start_time + Duration::from_secs_f64(due_s);
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        Some((submissions, due_time))
    }

    /// Retries each command at the next replica until it has a final state or a 429.
    fn run_connection(&self, mut url_index: usize) -> Result<Vec<Outcome>> {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.input_buffer_size(16 << 10).output_buffer_size(16 << 10).build().into();
        let (urls, mut outcomes) = (&self.arguments.urls, Vec::new());
        while let Some((mut submissions, due_time)) = self.wait_for_request() {
            loop {
                if let Ok(results) = send_request(&agent, &urls[url_index % urls.len()], &submissions) {
                    ensure!(results.len() == submissions.len(), "a batch has {} results", results.len());
                    for (submission, CommandResult { status, command }) in
                        std::mem::take(&mut submissions).into_iter().zip(results)
                    {
                        ensure!(matches!(status, 200 | 429 | 503), "{submission:?} got status {status}");
                        ensure!(
                            command.as_ref().is_none_or(|command| command.submission == submission),
                            "{submission:?} got {command:?}"
                        );
                        let state = command.as_ref().map(|command| command.state.as_str());
                        match (status, state) {
                            (429, _) | (_, Some("executed" | "refused" | "lost" | "failed")) => {
                                outcomes.push(Outcome { command, latency: due_time.elapsed() })
                            }
                            _ => submissions.push(submission),
                        }
                    }
                }
                let Some(submission) = submissions.first() else { break };
                ensure!(
                    due_time.elapsed() < COMMAND_TIMEOUT,
                    "{submission:?} has no outcome after {COMMAND_TIMEOUT:?}"
                );
                url_index += 1;
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        Ok(outcomes)
    }
}

/// P3: each command executed within 5 frames of its binding, and in the order of the positions.
fn verify_executions(mut executed: Vec<&Command>) -> Result<()> {
    executed.sort_by_key(|command| (command.submission.aircraft, command.position));
    for command in &executed {
        let frames = command.bound_frame.zip(command.executed_frame);
        ensure!(frames.is_some_and(|(bound, executed)| (bound..=bound + 5).contains(&executed)), "{command:?}");
    }
    for pair in executed.windows(2).filter(|pair| pair[0].submission.aircraft == pair[1].submission.aircraft) {
        ensure!(pair[0].position < pair[1].position && pair[0].executed_frame <= pair[1].executed_frame, "{pair:?}");
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let list_weights = |exponent: f64| (1..=arguments.aircraft_count).map(move |rank| (rank as f64).powf(-exponent));
    let aircraft_weights = arguments.zipf.map(|exponent| WeightedIndex::new(list_weights(exponent))).transpose()?;
    // The threads have started by then.
    let start_time = Instant::now() + Duration::from_millis(500);
    let load = &Load { arguments, aircraft_weights, start_time, next_index: AtomicUsize::new(0) };
    let outcomes = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..load.arguments.connection_count).map(|index| scope.spawn(move || load.run_connection(index))),
        );
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect::<Result<Vec<_>>>()
    })?;
    let duration_s = start_time.elapsed().as_secs_f64();
    let (mut state_counts, mut executed, mut latencies_ms) = (BTreeMap::<_, usize>::new(), Vec::new(), Vec::new());
    for Outcome { command, latency } in outcomes.iter().flatten() {
        *state_counts.entry(command.as_ref().map_or("429", |command| &command.state)).or_default() += 1;
        executed.extend(command.as_ref().filter(|command| command.state == "executed"));
        latencies_ms.extend(command.as_ref().map(|_| latency.as_millis()));
    }
    latencies_ms.sort_unstable();
    let percentiles_ms =
        [50, 99, 100].map(|percent| latencies_ms.get(latencies_ms.len().saturating_sub(1) * percent / 100));
    let rate = (executed.len() as f64 / duration_s).round();
    println!("{}", json!({"executed_per_s": rate, "p50_p99_max_ms": percentiles_ms, "states": state_counts}));
    verify_executions(executed)
}
