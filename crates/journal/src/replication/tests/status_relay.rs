//! The relay of the aircraft's statuses, on the connection of the simulated replicas' messages.

use gerrow_gateway_core::test_support::create_healthy_status;

use super::super::encoded_status::encode_statuses;
use super::super::status_relay::StatusRelay;
use super::links::start_distant_group;
use super::*;

const STATUS_BYTES: i64 = 600;
const REFRESH_INTERVAL_NS: i64 = 400 * MILLISECOND_NS;

/// Relays for 20 s. Returns the longest delay of a message beyond the link's latency, and the longest time between two
/// statuses of one aircraft in the second half.
fn measure_relay_ms(seed: u64, aircraft_count: u32, rate_kbit_s: i64, round_trip_ms: i64) -> (i64, i64) {
    measure_jittered_relay_ms(seed, aircraft_count, rate_kbit_s, round_trip_ms, 0)
}

/// Like [`measure_relay_ms`], with a random delay of up to `jitter_ms` added in each direction.
fn measure_jittered_relay_ms(
    seed: u64,
    aircraft_count: u32,
    rate_kbit_s: i64,
    round_trip_ms: i64,
    jitter_ms: i64,
) -> (i64, i64) {
    measure_lossy_relay_ms(seed, aircraft_count, rate_kbit_s, (round_trip_ms, jitter_ms), 0.0)
}

/// Like [`measure_jittered_relay_ms`]. In `loss_ratio` of the steps, the connection to the follower waits a round trip for a
/// retransmission.
fn measure_lossy_relay_ms(
    seed: u64,
    aircraft_count: u32,
    rate_kbit_s: i64,
    (round_trip_ms, jitter_ms): (i64, i64),
    loss_ratio: f64,
) -> (i64, i64) {
    let mut simulation = start_distant_group(seed, round_trip_ms);
    let ([leader, follower, _], mut relay) = (simulation.find_roles(), StatusRelay::default());
    let timed = TimedStatus { aircraft: 0, status: create_healthy_status(), time_ns: 0 };
    let (start_ns, mut status) = (simulation.now_ns, encode_statuses(&[timed.into()]).remove(0));
    let (mut sent_times_ns, mut max_delay_ns, mut max_interval_ns) = (vec![start_ns; aircraft_count as usize], 0, 0);
    for step in 0..20_000 * MILLISECOND_NS / STEP_NS {
        if jitter_ms > 0 {
            simulation.latency_ns =
                (round_trip_ms / 2 + simulation.random.random_range(0..=jitter_ms)) * MILLISECOND_NS;
        }
        if loss_ratio > 0.0 && simulation.random.random_bool(loss_ratio) {
            let busy_until_ns = &mut simulation.busy_until_ns[leader][follower];
            *busy_until_ns = (simulation.now_ns + round_trip_ms * MILLISECOND_NS).max(*busy_until_ns);
        }
        simulation.run_step();
        let (now_ns, step_count) = (simulation.now_ns, REFRESH_INTERVAL_NS / STEP_NS);
        for aircraft in
            (0..aircraft_count).filter(|&aircraft| i64::from(aircraft / 32) % step_count == step % step_count)
        {
            (status.aircraft, status.time_ns) = (aircraft, now_ns);
            relay.push_status(status.clone());
        }
        let echo = simulation.get_replica(leader).find_echo(follower).unwrap();
        let busy_until_ns = &mut simulation.busy_until_ns[leader][follower];
        for status in std::iter::from_fn(|| relay.take_message(echo, now_ns)).flatten() {
            *busy_until_ns = now_ns.max(*busy_until_ns) + STATUS_BYTES * 8 * MILLISECOND_NS / rate_kbit_s;
            sent_times_ns[status.aircraft as usize] = now_ns;
        }
        max_delay_ns = max_delay_ns.max(*busy_until_ns - now_ns);
        if now_ns - start_ns > 10_000 * MILLISECOND_NS {
            max_interval_ns = max_interval_ns.max(now_ns - sent_times_ns.iter().min().unwrap());
        }
    }
    (max_delay_ns / MILLISECOND_NS, max_interval_ns / MILLISECOND_NS)
}

/// Bugs 1032 and 1300.
#[test]
fn statuses_build_no_queue_on_a_narrow_link() {
    for (seed, (aircraft_count, round_trip_ms)) in (0..60).zip([(20, 0), (200, 0), (40, 400)].into_iter().cycle()) {
        let (delay_ms, interval_ms) = measure_relay_ms(seed, aircraft_count, 160, round_trip_ms);
        assert!(delay_ms < 250, "seed {seed}, {aircraft_count} aircraft: a message waited {delay_ms} ms");
        // The smallest window has two statuses. Each occupies the link for 30 ms, and their echo waits for two ticks.
        let max_interval_ms = i64::from(aircraft_count) / 2 * (round_trip_ms + 150) + 400;
        assert!(interval_ms < max_interval_ms, "seed {seed}, {aircraft_count} aircraft: {interval_ms} ms");
    }
}

#[test]
fn wide_link_carries_every_status() {
    for round_trip_ms in [0, 400] {
        let (_, interval_ms) = measure_relay_ms(1, 2000, 1_000_000, round_trip_ms);
        assert!(interval_ms <= 450, "round trip {round_trip_ms} ms: {interval_ms} ms between two statuses");
    }
}

/// Bug 912.
#[test]
fn wide_link_with_jitter_carries_every_status() {
    for (round_trip_ms, jitter_ms) in [(100, 100), (0, 50), (0, 100), (0, 200), (20, 30), (300, 50)] {
        let (_, interval_ms) = measure_jittered_relay_ms(1, 400, 1_000_000, round_trip_ms, jitter_ms);
        assert!(interval_ms <= 800, "round trip {round_trip_ms} ms, jitter {jitter_ms} ms: interval {interval_ms} ms");
    }
}

/// A follower answers 503 for a status that is older than 2 s.
#[test]
#[should_panic(expected = "bug 912: a follower lacks a status for")]
fn long_link_with_loss_towards_the_follower_keeps_every_status_current() {
    let [lossless_ms, lossy_ms] = [0.0, 0.01].map(|ratio| measure_lossy_relay_ms(1, 28, 1_000_000, (300, 0), ratio).1);
    assert!(lossless_ms < 2000, "{lossless_ms} ms between two statuses without loss");
    assert!(lossy_ms < 2000, "bug 912: a follower lacks a status for {lossy_ms} ms");
}
