//! Draws a scenario from a seed.
//!
//! Faults mask each other: under constant kills no command lives long enough to expire, and under constant loss the
//! first attempt of a frame never runs. So each seed enables a random subset of the features and draws their rates
//! over several orders of magnitude (swarm testing). The result is scenario text, which a person can read, edit and
//! run again.

use std::fmt::Write;

use gerrow_checker::has_low_loss;
use gerrow_protocol::config::Tuning;
use gerrow_record::{CommandId, LinkQuality, Process};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Generator;
use crate::faults::ByzantineMode;
use crate::scenario::Submission;

/// 10,000 frames.
const AIRCRAFT_SECONDS_PER_SEED: u32 = 200;

/// A liar's messages and its corrupted state outlive the fault, and two liars at once are outside the fault model.
const BYZANTINE_GAP_S: f64 = 3.0;

const CANCELLATION_DELAY_NS: [f64; 2] = [3e5, 1e9];

const SINGLE_TARGETS: [&str; 12] = [
    r#""lane""#,
    r#""lane""#,
    r#""computer""#,
    r#""computer""#,
    r#""channel""#,
    r#""controller""#,
    r#""controller:active""#,
    r#""controller:standby""#,
    r#""sensor""#,
    r#""actuator""#,
    r#""actuator:surfaces""#,
    r#""gateway""#,
];

const HOST_TARGETS: [&str; 3] = [r#""host""#, r#""host""#, r#"["host", "gateway"]"#];
const TWO_CHANNELS: &str = r#"["channel", "channel"]"#;
const BOTH_CONTROLLERS: &str = r#"["controller:0", "controller:1"]"#;
/// A placeholder for the list of their declared names.
const DISCRETE_ACTUATORS: &str = "DISCRETE_ACTUATORS";
const COMPUTERS_AND_SURFACES: &str =
    r#"["channel:0", "channel:1", "channel:2", "controller:0", "controller:1", "actuator:surfaces"]"#;

const GROUP_TARGETS: [&str; 10] = [
    r#"["channel", "controller"]"#,
    TWO_CHANNELS,
    r#"["channel:0", "channel:1", "channel:2"]"#,
    BOTH_CONTROLLERS,
    r#"["channel:0", "channel:1", "channel:2", "controller:0", "controller:1"]"#,
    r#"["sensor", "sensor"]"#,
    r#"["actuator:surfaces", "computer"]"#,
    DISCRETE_ACTUATORS,
    r#"["gateway", "actuator"]"#,
    COMPUTERS_AND_SURFACES,
];

const THREE_LANE_TARGETS: [&str; 4] =
    [r#"["lane", "lane"]"#, r#"["lane", "lane"]"#, r#"["lane", "controller"]"#, r#"["lane", "channel", "sensor"]"#];

/// Faults that matter only at one moment of a command's life, which independent arrivals almost never hit. Each is
/// triggered by a command: its kind, its targets, and the range of its `duration_ms`.
const COMMAND_FAULTS: [(&str, &[&str], [f64; 2]); 8] = [
    // The gateway forgets a command in flight, and is back before the client resubmits it.
    ("kill", &[r#""gateway""#, r#"["gateway", "actuator"]"#], [5.0, 300.0]),
    // The command executes, and the gateway hears nothing until after its expiry.
    ("partition", &[r#""gateway""#], [2000.0, 15_000.0]),
    // The intent is written, and no later binding renews its window.
    ("pause", &[BOTH_CONTROLLERS, TWO_CHANNELS], [100.0, 3000.0]),
    // The actuator has checked the window, and actuates after its end.
    ("pause", &[DISCRETE_ACTUATORS], [50.0, 3000.0]),
    // The gateway resumes with requests and datagrams that are overdue.
    ("pause", &[r#""gateway""#], [100.0, 15_000.0]),
    // The actuator is back within the window.
    ("kill", &[DISCRETE_ACTUATORS], [1.0, 60.0]),
    ("kill", &[BOTH_CONTROLLERS], [5.0, 3000.0]),
    // Every holder of the latest setpoint forgets it, so the gateway must restore it.
    ("kill", &[COMPUTERS_AND_SURFACES], [5.0, 1000.0]),
];

struct Drawing {
    random: Generator,
    text: String,
    aircraft_count: u32,
    duration_s: f64,
    has_non_repeatable: bool,
    has_three_lanes: bool,
    host_count: usize,
}

/// Returns the TOML text of the scenario for `seed`.
pub fn draw_scenario_text(seed: u64) -> String {
    let mut random = Generator::seed_from_u64(seed);
    let aircraft_count = *[1, 2, 4].choose(&mut random).expect("the list is not empty");
    let duration_s = f64::from(AIRCRAFT_SECONDS_PER_SEED / aircraft_count);
    let text = format!("aircraft = {aircraft_count}\nduration_s = {duration_s}\n");
    let mut drawing = Drawing {
        random,
        text,
        aircraft_count,
        duration_s,
        has_non_repeatable: false,
        has_three_lanes: seed % 2 == 1,
        host_count: 1,
    };
    drawing.draw_machines();
    drawing.draw_links();
    drawing.draw_tuning();
    drawing.draw_disk();
    drawing.draw_devices();
    drawing.draw_uplinks();
    drawing.draw_benign_faults();
    drawing.draw_command_faults();
    drawing.draw_byzantine_episodes(&Process::COMPUTERS, 0.6);
    drawing.draw_byzantine_episodes(&Process::SENSORS, 0.3);
    let names = Vec::from_iter(Process::ACTUATORS[1..].iter().map(|actuator| actuator.get_name()));
    drawing.draw_changes();
    drawing.text.replace(DISCRETE_ACTUATORS, &format!("{names:?}"))
}

/// Returns the cancellations of one flight with their times, sorted. The delay is log-uniform, so that a cancellation
/// meets its command in every state.
pub fn draw_cancellations(submissions: &[Submission], random: &mut Generator) -> Vec<(i64, CommandId)> {
    let share = *[0.0, 0.0, 0.1, 0.6].choose(random).expect("the list is not empty");
    let [min_ns, max_ns] = CANCELLATION_DELAY_NS;
    let draw_cancellation = |submission: &Submission| {
        let delay_ns = (min_ns * libm::pow(max_ns / min_ns, random.random())) as i64;
        random.random_bool(share).then(|| (submission.time_ns + delay_ns, submission.spec.id.clone()))
    };
    let mut cancellations: Vec<_> = submissions.iter().filter_map(draw_cancellation).collect();
    cancellations.sort();
    cancellations
}

impl Drawing {
    /// Adds spare hosts, to which processes can move.
    fn draw_changes(&mut self) {
        if self.host_count < 5 || !self.draw_bool(0.25) {
            return;
        }
        self.text = self.text.replacen(&format!("\nhosts = {}\n", self.host_count), "\nhosts = 9\n", 1);
        let mut starts = Vec::new();
        for _ in 0..self.random.random_range(0..5) {
            let (at_s, host) = (self.random.random_range(0.0..self.duration_s - 1.0), self.random.random_range(0..8));
            let entry = match self.random.random_range(0..10) {
                0..3 => format!("[[change]]\nkind = \"drain\"\nhost = {host}"),
                3..5 => "[[change]]\nkind = \"rotate_keys\"".to_owned(),
                5 => "[[change]]\nkind = \"add_aircraft\"".to_owned(),
                6..8 => format!("[[fault]]\nkind = \"slow\"\ntarget = \"host:{host}\"\noverlap = true"),
                _ => {
                    format!("[[fault]]\nkind = \"kill\"\ntarget = \"host:{host}\"\nduration_ms = 12000\noverlap = true")
                }
            };
            self.text += &format!("\n{entry}\nat_s = {at_s:.3}\n");
            starts.extend(entry.starts_with("[[change]]").then_some((at_s, host)));
        }
        if self.draw_bool(0.3) {
            let (at_s, host) = (self.random.random_range(0.0..self.duration_s - 1.0), self.random.random_range(0..8));
            self.text += &format!("\n[[change]]\nkind = \"deploy\"\nat_s = {at_s:.3}\n");
            starts.push((at_s, host));
        }
        for (start_s, host) in starts {
            (0..self.random.random_range(0..4)).for_each(|_| self.draw_step_fault(start_s, host));
        }
    }

    /// Adds a fault at some step of the change that begins at `start_s`. A drain moves the processes of `host`.
    fn draw_step_fault(&mut self, start_s: f64, host: usize) {
        let kind = self.draw_choice(&["kill", "kill", "partition", "pause"]);
        let named_host = format!("\"host:{host}\"");
        let at_s = (start_s + self.draw_magnitude(0.01, 3.0)).min(self.duration_s - 0.5);
        let duration_ms = self.draw_magnitude(20.0, 5000.0);
        self.write_table("[[fault]]\noverlap = true");
        self.write_key("kind", format_args!("{kind:?}"));
        self.draw_choice_key("target", &[&named_host, r#""host""#, r#""lane""#, r#""controller""#, r#""gateway""#]);
        self.write_key("at_s", format_args!("{at_s:.3}"));
        self.write_key("duration_ms", duration_ms);
        self.draw_fault_parameters(kind);
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn draw_choice<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("no list of choices is empty")
    }

    /// Returns a log-uniform value, rounded for the reader.
    fn draw_magnitude(&mut self, min: f64, max: f64) -> f64 {
        (min * libm::pow(max / min, self.random.random()) * 1e4).round() / 1e4
    }

    fn write_table(&mut self, header: &str) {
        writeln!(self.text, "\n{header}").expect("a String accepts every write");
    }

    fn write_key(&mut self, key: &str, value: impl std::fmt::Display) {
        writeln!(self.text, "{key} = {value}").expect("a String accepts every write");
    }

    /// With `probability`, writes `key` with a log-uniform value.
    fn draw_key(&mut self, key: &str, probability: f64, min: f64, max: f64) {
        if self.draw_bool(probability) {
            let value = self.draw_magnitude(min, max);
            self.write_key(key, value);
        }
    }

    fn draw_choice_key(&mut self, key: &str, choices: &[&str]) {
        let value = self.draw_choice(choices);
        self.write_key(key, value);
    }

    fn draw_machines(&mut self) {
        self.host_count = self.draw_choice(if self.has_three_lanes { &[1, 3, 5, 6, 6, 7] } else { &[1, 1, 1, 5] });
        self.write_key("surface_lanes", if self.has_three_lanes { 3 } else { 1 });
        self.write_key("hosts", self.host_count);
        self.draw_choice_key("gateway_replicas", if self.host_count >= 3 { &["1", "3"] } else { &["1"] });
        if self.host_count > 1 {
            self.write_table("[machines]");
            match self.random.random_range(0..4) {
                0 => self.draw_choice_key("profile", &[r#""shared_two_cores""#, r#""shared_four_cores""#]),
                1 => {}
                _ => self.write_key("hop_ms", "[0.7, 2.2]"),
            }
        }
    }

    fn draw_devices(&mut self) {
        self.write_table("[devices]");
        self.draw_key("duplicate", 0.2, 0.01, 0.5);
        self.draw_key("failure", 0.2, 0.01, 0.5);
        if self.draw_bool(0.2) {
            self.draw_key("loss", 0.7, 0.005, 0.4);
            self.draw_key("jitter_ms", 0.7, 0.5, 300.0);
        }
        // From a generator of its own, so that the seeds of earlier failures keep their other faults.
        let forked = Generator::seed_from_u64(self.random.clone().random());
        let random = std::mem::replace(&mut self.random, forked);
        self.draw_key("surface_restart_interval_s", 0.3, 0.3, 30.0);
        self.draw_key("slow_actuation", 0.1, 0.01, 0.7);
        self.draw_key("shared_restart", 0.7, 0.2, 1.0);
        self.random = random;
    }

    fn draw_links(&mut self) {
        // The timing clauses apply only on good links, so a third of the seeds have them.
        if self.draw_bool(0.35) {
            for table in ["[bus]", "[ground_link]"] {
                self.write_table(table);
                self.draw_choice_key("loss", &["0", "0.01", "0.01"]);
                self.draw_key("duplicate", 0.2, 0.001, 0.3);
            }
            return;
        }
        for (table, max_delay_ms, max_burst_ms) in [("[bus]", 4.0, 200.0), ("[ground_link]", 600.0, 5000.0)] {
            self.write_table(table);
            self.draw_key("loss", 0.8, 0.005, 0.3);
            self.draw_key("loss_burst_ms", 0.3, 1.0, max_burst_ms);
            self.draw_key("duplicate", 0.3, 0.001, 0.3);
            self.draw_key("corrupt", 0.2, 0.001, 0.05);
            self.draw_key("delay_ms", 0.4, max_delay_ms / 40.0, max_delay_ms);
            self.draw_key("jitter_ms", 0.4, max_delay_ms / 40.0, max_delay_ms * 1.5);
        }
    }

    fn draw_tuning(&mut self) {
        let hop_delay_us =
            (!self.draw_bool(0.4)).then(|| self.random.random_range(100..=Tuning::SEVERAL_HOSTS.hop_delay_us));
        let tables: toml::Table = self.text.parse().expect("the text is TOML");
        let get_value =
            |key| tables["ground_link"].get(key).map_or(0.0, |value| value.clone().try_into().expect("it is a number"));
        let [loss, loss_burst_ms, corrupt, delay_ms, jitter_ms] =
            ["loss", "loss_burst_ms", "corrupt", "delay_ms", "jitter_ms"].map(get_value);
        let link = LinkQuality { loss, loss_burst_ms, corrupt, delay_ms, jitter_ms, rate_kbit_s: None };
        // The checker demands every command of a link with low loss, which is promised only up to the configured round
        // trip. A lossy link keeps the default, so that the other promises are also judged beyond it.
        let round_trip_ms = (2.0 * (link.delay_ms + link.jitter_ms)).ceil() as u32;
        let is_long = has_low_loss(&link) && round_trip_ms > Tuning::default().max_ground_round_trip_ms;
        if hop_delay_us.is_some() || is_long {
            self.write_table("[tuning]");
        }
        hop_delay_us.into_iter().for_each(|delay_us| self.write_key("hop_delay_us", delay_us));
        if is_long {
            self.write_key("max_ground_round_trip_ms", round_trip_ms);
        }
    }

    fn draw_disk(&mut self) {
        self.write_table("[disk]");
        self.draw_key("fsync_ms", 0.5, 0.1, 19.0);
        if self.draw_bool(0.25) {
            self.draw_key("slow_fsync", 1.0, 0.02, 0.8);
            self.draw_key("slow_fsync_ms", 1.0, 20.0, 2000.0);
        }
        if self.draw_bool(0.1) {
            let start_s = self.random.random_range(0.0..self.duration_s - 1.0).floor();
            let end_s = (start_s + self.draw_magnitude(0.1, 20.0)).min(self.duration_s);
            self.write_key("full_s", format_args!("[[{start_s:?}, {end_s:?}]]"));
        }
    }

    fn draw_uplinks(&mut self) {
        if self.draw_bool(0.05) {
            return;
        }
        // High rates are rare, since the signatures of one command cost as much as 20 frames.
        let rate_hz = if self.draw_bool(0.03) { self.draw_magnitude(2.0, 60.0) } else { self.draw_magnitude(0.1, 2.0) };
        self.write_table("[uplinks]");
        self.write_key("per_hour", (rate_hz * 3600.0).round() * f64::from(self.aircraft_count));
        self.draw_choice_key("burst", &["1", "1", "2", "3", "5", "12"]);
        let non_repeatable = self.draw_choice(&[0.0, 0.3, 0.5, 0.7, 1.0]);
        self.has_non_repeatable = non_repeatable > 0.0;
        self.write_key("non_repeatable", non_repeatable);
        self.draw_key("resubmit", 0.6, 0.05, 1.0);
        if self.draw_bool(0.6) {
            let ttl_ms = self.draw_magnitude(30.0, 20_000.0).round();
            self.write_key("ttl_ms", ttl_ms);
        }
    }

    fn draw_benign_faults(&mut self) {
        let overlap = self.draw_bool(0.7);
        let all_kinds = ["pause", "kill", "kill", "partition", "clock"];
        let kinds: Vec<_> = all_kinds.into_iter().filter(|_| self.draw_bool(0.6)).collect();
        for _ in 0..self.random.random_range(0..=2 * kinds.len()) {
            let kind =
                Some(self.draw_choice(&kinds)).filter(|&kind| kind != "pause" || self.draw_bool(0.8)).unwrap_or("spin");
            let is_group = kind != "clock" && self.draw_bool(0.3);
            let targets: &[&str] = match is_group {
                _ if self.host_count > 1 && self.draw_bool(0.3) => &HOST_TARGETS,
                true if self.has_three_lanes && self.draw_bool(0.4) => &THREE_LANE_TARGETS,
                true => &GROUP_TARGETS,
                false => &SINGLE_TARGETS,
            };
            // A long outage outlasts the gateway's timeouts and the commands' expiry.
            let duration_ms = if self.draw_bool(0.2) { [3000.0, 20_000.0] } else { [5.0, 3000.0] };
            let is_triggered = self.has_non_repeatable && self.draw_bool(0.35);
            self.draw_fault(kind, targets, duration_ms, overlap, is_triggered);
        }
    }

    fn draw_command_faults(&mut self) {
        for (kind, targets, duration_ms) in COMMAND_FAULTS {
            if self.has_non_repeatable && self.draw_bool(0.15) {
                self.draw_fault(kind, targets, duration_ms, true, true);
            }
        }
    }

    fn draw_fault(
        &mut self,
        kind: &str,
        targets: &[&str],
        [min_ms, max_ms]: [f64; 2],
        overlap: bool,
        is_triggered: bool,
    ) {
        self.write_table("[[fault]]");
        self.write_key("kind", format_args!("{kind:?}"));
        self.draw_choice_key("target", targets);
        let duration_ms = self.draw_magnitude(min_ms, max_ms);
        self.write_key("duration_ms", duration_ms);
        // One entry's faults are in progress for about a quarter of the time at most, so that the aircraft flies.
        let per_minute = self.draw_magnitude(1.0, 120.0).min((15_000.0 / duration_ms).ceil());
        // A host's fault hits several aircraft at once.
        self.write_key(
            "per_minute",
            per_minute * if targets == HOST_TARGETS { 1.0 } else { f64::from(self.aircraft_count) },
        );
        self.write_key("overlap", overlap);
        if is_triggered {
            self.write_key("trigger", r#""command""#);
        }
        self.draw_fault_parameters(kind);
    }

    fn draw_fault_parameters(&mut self, kind: &str) {
        match kind {
            "kill" => self.draw_choice_key("disk", &[r#""keep""#, r#""stale""#, r#""damaged""#, r#""empty""#]),
            "partition" => {
                self.draw_choice_key("one_way", &["false", "true"]);
                if self.draw_bool(0.6) {
                    let peers = [
                        r#""channel""#,
                        r#""controller""#,
                        r#""actuator""#,
                        r#""lane""#,
                        r#"["lane:0", "controller:1"]"#,
                        r#"["channel:0", "sensor:1"]"#,
                    ];
                    self.draw_choice_key("peers", &peers);
                }
            }
            "clock" => {
                let (key, min, max) = self.draw_choice(&[
                    ("step_ms", 1.0, 200.0),
                    ("step_ms", 200.0, 1e7),
                    ("drift_ppm", 100.0, 100_000.0),
                ]);
                let value = self.draw_magnitude(min, max) * self.draw_choice(&[-1.0, 1.0]);
                self.write_key(key, value);
            }
            _ => {}
        }
    }

    /// With `probability`, makes one of `processes` after another lie. The same one may lie again without a gap.
    fn draw_byzantine_episodes(&mut self, processes: &[Process], probability: f64) {
        if !self.draw_bool(probability) {
            return;
        }
        let mut target = self.draw_choice(processes);
        let mut modes = ByzantineMode::ALL.to_vec();
        modes.retain(|&mode| mode == ByzantineMode::Random || mode.is_allowed_for(target) && self.draw_bool(0.5));
        let mut start_s = self.draw_magnitude(0.1, 20.0);
        while start_s < self.duration_s {
            let mode = self.draw_choice(&modes);
            // A babbler makes a frame cost many times as much, and shows its effect at once.
            let can_babble = matches!(mode, ByzantineMode::Babble | ByzantineMode::Random);
            let duration_ms = self.draw_magnitude(200.0, if can_babble { 3000.0 } else { 30_000.0 }).round();
            self.write_table("[[fault]]\nkind = \"byzantine\"\naircraft = \"all\"\noverlap = true");
            self.write_key("target", format_args!("\"{target}\""));
            self.write_key("mode", format_args!("\"{}\"", mode.get_name()));
            self.write_key("at_s", format_args!("{start_s:.4}"));
            self.write_key("duration_ms", duration_ms);
            start_s += duration_ms / 1e3 + self.draw_magnitude(0.1, 20.0);
            if self.draw_bool(0.5) {
                target = self.draw_choice(processes);
                start_s += BYZANTINE_GAP_S;
            }
        }
    }
}
