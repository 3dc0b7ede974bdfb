//! Prometheus metrics. Labels hold aircraft numbers, tail numbers, hosts and fixed names, never a client's text.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;

use gerrow_api::changes::{HostCondition, HostOverview};
use gerrow_api::{Aircraft, LinkState, ReplicaHealth, get_state_name};
use gerrow_journal::replication::Group;
use gerrow_journal::{Committed, StageCounts};
use gerrow_record::CommandState;
use gerrow_uplink::{AircraftMode, Health};
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeLabelSet, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;

type Label<T> = [(&'static str, T); 1];

/// A name, a description, and the aircraft's value if it has one.
type AircraftGauge = (&'static str, &'static str, fn(&Aircraft) -> Option<f64>);

const AIRCRAFT_GAUGES: [AircraftGauge; 8] = [
    ("gaps", "Actuators that take only generated IDs", |aircraft| Some(aircraft.gaps.len() as f64)),
    ("record_failing", "1 while the flight record loses events", |aircraft| Some(aircraft.record_failing.into())),
    ("alert_level", "0: none, 1: warning, 2: critical", |aircraft| Some(f64::from(aircraft.alert as u8))),
    ("unacknowledged_alert", "1 until a critical alert is acknowledged", |aircraft| {
        Some(aircraft.unacknowledged_alert.is_some().into())
    }),
    ("healthy_channels", "Healthy channels", |aircraft| Some(aircraft.healthy_channel_count.into())),
    ("safe_state", "1 in the safe state", |aircraft| Some((aircraft.mode == AircraftMode::SafeState).into())),
    ("unreachable", "1 while unreachable", |aircraft| Some((aircraft.mode == AircraftMode::Unreachable).into())),
    ("data_age_seconds", "Age of the last report", |aircraft| aircraft.data_age_ms.map(|age_ms| age_ms as f64 / 1e3)),
];

/// The series of one metric for one reply, each with distinct labels. A [`Family`] would lock, hash and allocate for each.
#[derive(Debug)]
struct SeriesList<Labels, Metric>(Vec<(Labels, Metric)>);

impl<Labels: EncodeLabelSet, Metric: EncodeMetric + TypedMetric> EncodeMetric for SeriesList<Labels, Metric> {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(labels, metric)| metric.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        Metric::TYPE
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub struct Metrics {
    acknowledgement_seconds: Histogram,
    pub commit_seconds: Histogram,
    responses: Family<Label<u16>, Counter>,
    pub commands_in_flight: Gauge,
    pub journal_failing: Gauge,
    pub write_ahead_log_bytes: Gauge,
    pub telemetry_backlog_seconds: Gauge,
    pub relayed_host_count: Gauge,
    pub received_datagrams: Counter,
    pub dropped_datagrams: Counter,
    /// Empty unless this replica leads.
    hosts: Mutex<Vec<HostOverview>>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            acknowledgement_seconds: Histogram::new(exponential_buckets(0.005, 2.0, 12)),
            commit_seconds: Histogram::new(exponential_buckets(0.000_312_5, 2.0, 14)),
            responses: Family::default(),
            commands_in_flight: Gauge::default(),
            journal_failing: Gauge::default(),
            write_ahead_log_bytes: Gauge::default(),
            telemetry_backlog_seconds: Gauge::default(),
            relayed_host_count: Gauge::default(),
            received_datagrams: Counter::default(),
            dropped_datagrams: Counter::default(),
            hosts: Mutex::default(),
        }
    }
}

impl Metrics {
    pub fn count_response(&self, status: u16) {
        self.responses.get_or_create(&[("status", status)]).inc();
    }

    /// Returns the previous hosts.
    pub fn replace_hosts(&self, hosts: Vec<HostOverview>) -> Vec<HostOverview> {
        std::mem::replace(&mut self.hosts.lock().expect("no holder panics"), hosts)
    }

    pub fn observe_latencies(&self, committed: &[Committed]) {
        for Committed { command, first_new_stage, .. } in
            committed.iter().filter(|committed| !committed.command.is_fetched)
        {
            for stage in &command.stages[*first_new_stage..] {
                if stage.state == CommandState::Executed && command.restores.is_none() && command.position.is_some() {
                    let latency_us = stage.time_unix_us.saturating_sub(command.stages[0].time_unix_us);
                    self.acknowledgement_seconds.observe(latency_us as f64 / 1e6);
                }
            }
        }
    }

    /// Returns the metrics in the OpenMetrics text format. `counts` is `None` while the journal can't be read.
    pub fn encode_text(&self, fleet: &[Aircraft], group: &Group, counts: Option<StageCounts>) -> String {
        let mut registry = Registry::with_prefix("gerrow");
        // A replica that has not caught up may have counts of 0, which would look like a reset.
        let own_health = group.list_replicas()[group.membership.own_index].health;
        if let Some(counts) = counts.filter(|_| !group.is_replicated() || own_health == ReplicaHealth::Healthy) {
            let (stages, restored) = (Family::<Label<&str>, Counter>::default(), Counter::<u64>::default());
            // Prometheus sees no increase in a series that first appears with the value 1, so each state has one.
            for name in CommandState::ALL.map(get_state_name) {
                stages.get_or_create(&[("state", name)]).inc_by(counts.by_state.get(name).copied().unwrap_or(0));
            }
            restored.inc_by(counts.restored_setpoint_count);
            registry.register("commands", "Commands that entered each state", stages);
            registry.register("restored_setpoints", "Reverted setpoints restored", restored);
            let start_time = ConstGauge::new(counts.start_event_id as f64 / 1e6);
            registry.register("command_counts_start_time_seconds", "When the journal's counts were 0", start_time);
        }
        registry.register("commands_in_flight", "Commands without an outcome", self.commands_in_flight.clone());
        registry.register("acknowledgement_seconds", "Acceptance to receipt", self.acknowledgement_seconds.clone());
        registry.register("journal_commit_seconds", "Duration of a transaction", self.commit_seconds.clone());
        registry.register("journal_failing", "1 while the journal can't be written", self.journal_failing.clone());
        registry.register("journal_wal_bytes", "Size of the write-ahead log", self.write_ahead_log_bytes.clone());
        registry.register(
            "telemetry_backlog_seconds",
            "Telemetry not yet compared with every peer's",
            self.telemetry_backlog_seconds.clone(),
        );
        register_replicas(&mut registry, group);
        register_hosts(&mut registry, &self.hosts.lock().expect("no holder panics"));
        registry.register("relayed_hosts", "Machines reached through a follower", self.relayed_host_count.clone());
        registry.register("http_responses", "Responses by status", self.responses.clone());
        registry.register("received_datagrams", "Datagrams from aircraft", self.received_datagrams.clone());
        registry.register("dropped_datagrams", "Datagrams that the socket dropped", self.dropped_datagrams.clone());

        for (name, description, get_value) in AIRCRAFT_GAUGES {
            let create_series =
                |aircraft: &Aircraft| Some(([("aircraft", aircraft.number)], ConstGauge::new(get_value(aircraft)?)));
            registry.register(
                format!("aircraft_{name}"),
                description,
                SeriesList(fleet.iter().filter_map(create_series).collect()),
            );
        }
        register_links(&mut registry, fleet);
        let (mut missed_frames, mut lanes, mut names) =
            (SeriesList(Vec::new()), SeriesList(Vec::new()), SeriesList(Vec::new()));
        for &Aircraft { number, ref tail_number, missed_frame_count, ref processes, .. } in fleet {
            // A 0 before the first report would look like a reset of the counter, and the next value like new misses.
            missed_frames.0.extend(missed_frame_count.map(|count| ([("aircraft", number)], ConstCounter::new(count))));
            for (lane, health) in processes.iter().filter_map(|process| Some((process.lane?, process.health))) {
                let labels = [("aircraft", number), ("lane", lane as u32)];
                lanes.0.push((labels, ConstGauge::new(i64::from(health == Health::Healthy))));
            }
            let tail_number = tail_number.as_ref().map(ToString::to_string).unwrap_or_default();
            names.0.push(([("aircraft", number.to_string()), ("tail_number", tail_number)], ConstGauge::new(1_i64)));
        }
        registry.register("aircraft_info", "1, with the aircraft's tail number", names);
        registry.register("aircraft_lane_healthy", "1 while the lane of actuator:surfaces is healthy", lanes);
        registry.register("aircraft_missed_frames", "Frames without an output", missed_frames);

        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string can't fail");
        text
    }
}

fn register_hosts(registry: &mut Registry, hosts: &[HostOverview]) {
    let lateness = Family::<Label<String>, Gauge<f64, AtomicU64>>::default();
    let conditions = Family::<[(&str, String); 2], Gauge>::default();
    for host in hosts.iter().filter(|host| host.condition.is_some()) {
        if let Some(lateness_us) = host.lateness_us {
            lateness.get_or_create(&[("host", host.name.clone())]).set(f64::from(lateness_us) / 1e6);
        }
        for condition in HostCondition::ALL {
            let labels = [("host", host.name.clone()), ("condition", format!("{condition:?}").to_lowercase())];
            conditions.get_or_create(&labels).set((host.condition == Some(condition)).into());
        }
    }
    registry.register("host_lateness_seconds", "Mean excess of a round trip to the host over 4 ms", lateness);
    registry.register("host_condition", "1 for the onboard host's current condition", conditions);
}

fn register_links(registry: &mut Registry, fleet: &[Aircraft]) {
    type LinkGauge = (&'static str, &'static str, fn(&LinkState) -> Option<f64>);
    let gauges: [LinkGauge; 5] = [
        ("round_trip_seconds", "Absent while the relay is silent", |link| Some(f64::from(link.round_trip_ms?) / 1e3)),
        ("receive_loss_ratio", "Lost share of the aircraft's packets", |link| Some(link.loss_from_aircraft)),
        ("transmit_loss_ratio", "Lost share of the gateway's packets", |link| Some(link.loss_to_aircraft)),
        ("receive_bytes_per_second", "From the aircraft", |link| Some(link.kbit_s_from_aircraft * 125.0)),
        ("transmit_bytes_per_second", "To the aircraft", |link| Some(link.kbit_s_to_aircraft * 125.0)),
    ];
    for (name, description, get_value) in gauges {
        let mut family = SeriesList(Vec::new());
        for Aircraft { number, links, .. } in fleet {
            for (link, value) in links.iter().filter_map(|link| Some((link, get_value(link)?))) {
                let labels = [("aircraft", *number), ("link", link.link.into()), ("relay", link.relay.into())];
                family.0.push((labels, ConstGauge::new(value)));
            }
        }
        registry.register(format!("link_{name}"), description, family);
    }
}

fn register_replicas(registry: &mut Registry, group: &Group) {
    let (replicas, health) = (group.list_replicas(), Family::<Label<String>, Gauge>::default());
    for replica in &replicas {
        health.get_or_create(&[("host", replica.host.clone())]).set((replica.health == ReplicaHealth::Healthy).into());
    }
    let healthy_count = replicas.iter().filter(|replica| replica.health == ReplicaHealth::Healthy).count();
    registry.register("replica_healthy", "1 while the replica is reachable, caught up and writing", health);
    registry.register("healthy_replicas", "Replicas that are healthy", ConstGauge::new(healthy_count as i64));
    registry.register("replicas", "Replicas of this gateway", ConstGauge::new(replicas.len() as i64));
    registry.register("replica_is_leader", "1 on the leading replica", ConstGauge::new(i64::from(group.is_leader())));
}
