//! The uplinks of a schedule.

use gerrow_gateway_core::setpoints::compute_range;
use gerrow_law::definition::{ActionRole, ValueShape};
use gerrow_law::{LawDescription, TableContent};
use gerrow_record::{Argument, CommandAction, CommandId, CommandSpec};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::schedule::{create_random_stream, draw_poisson_arrivals};
use super::{Scenario, Submission, convert_seconds_to_ns};

/// The delay of a resubmission is log-uniform, so that it meets its command in every state.
const RESUBMISSION_DELAY_NS: [f64; 2] = [1e6, 2e9];

/// Returns each aircraft's submissions, sorted by time.
pub(super) fn draw_submissions(scenario: &Scenario, law: &LawDescription) -> Vec<Vec<Submission>> {
    let traffic = &scenario.uplinks;
    let duration_ns = scenario.get_duration_ns();
    let mut fleet = vec![Vec::new(); scenario.aircraft_count as usize];
    for (index, command) in scenario.commands.iter().enumerate() {
        let (spec, table) = command.parse_command(index).expect("the scenario is validated");
        let time_ns = convert_seconds_to_ns(command.at_s);
        fleet[command.aircraft as usize].push(Submission { time_ns, spec, table, is_resubmission: false });
    }

    let mut random = create_random_stream(scenario.seed, "uplinks", 0);
    let arrival_rate_hz = traffic.per_hour / 3600.0 / f64::from(traffic.burst);
    let cumulative_weights = compute_cumulative_zipf_weights(scenario.aircraft_count, traffic.zipf);
    let total_weight = cumulative_weights[cumulative_weights.len() - 1];
    let (settings, discrete_actions): (Vec<_>, _) =
        CommandAction::iter_all().partition(|action| action.is_repeatable());
    let mut command_count = 0_u64;
    for time_ns in draw_poisson_arrivals(&mut random, arrival_rate_hz, 0..duration_ns) {
        let point = random.random::<f64>() * total_weight;
        let aircraft = cumulative_weights.partition_point(|&weight| weight < point);
        for _ in 0..traffic.burst {
            let is_discrete = random.random_bool(traffic.non_repeatable) && !discrete_actions.is_empty();
            let actions = if is_discrete { &discrete_actions } else { &settings };
            let action = *actions.choose(&mut random).expect("an aircraft has a setting");
            let id = create_id(format!("uplink-{command_count}"));
            command_count += 1;
            let table = draw_table(action, &mut random);
            let value =
                table.as_ref().map_or_else(|| draw_value(action, law, &mut random), |table| table.get_digest().into());
            let spec = CommandSpec { id, action, value };
            fleet[aircraft].push(Submission {
                time_ns,
                spec: spec.clone(),
                table: table.clone(),
                is_resubmission: false,
            });
            if random.random_bool(traffic.resubmit) {
                let [shortest_ns, longest_ns] = RESUBMISSION_DELAY_NS;
                let delay_ns = shortest_ns * libm::pow(longest_ns / shortest_ns, random.random());
                let time_ns = (time_ns + delay_ns as i64).min(duration_ns - 1);
                fleet[aircraft].push(Submission { time_ns, spec, table, is_resubmission: true });
            }
        }
    }
    // The sort is stable, which keeps a burst in order and a resubmission after its original.
    fleet.iter_mut().for_each(|submissions| submissions.sort_by_key(|submission| submission.time_ns));
    fleet
}

/// Returns whether `id` is that of a command of `[uplinks]`.
pub fn is_random_traffic_id(id: &CommandId) -> bool {
    id.as_str().strip_prefix("uplink-").is_some_and(|number| number.len() <= 20 && number.parse::<u64>().is_ok())
}

fn create_id(text: String) -> CommandId {
    text.try_into().expect("a generated ID has at most 29 bytes")
}

fn compute_cumulative_zipf_weights(aircraft_count: u32, exponent: f64) -> Vec<f64> {
    let accumulate_weight = |sum: &mut f64, rank: u32| {
        *sum += libm::pow(f64::from(rank), -exponent);
        Some(*sum)
    };
    (1..=aircraft_count).scan(0.0, accumulate_weight).collect()
}

/// For a setpoint, returns a whole number near the initial one, so that the aircraft stays inside its flight envelope.
fn draw_value(action: CommandAction, law: &LawDescription, random: &mut impl Rng) -> Argument {
    let (initial, definition) = (law.initial_setpoints, action.get_definition());
    let mut draw_deviation = || random.random_range(-1.0_f32..1.0);
    let value = match definition.role {
        Some(ActionRole::Altitude) => initial.altitude_m + 200.0 * draw_deviation(),
        Some(ActionRole::Heading) => (initial.heading_deg + 30.0 * draw_deviation()).rem_euclid(360.0),
        Some(ActionRole::Airspeed) => initial.airspeed_m_s * (1.0 + 0.05 * draw_deviation()),
        _ => return definition.draw_row(|| random.random()),
    };
    compute_range(&law.envelope, action, None).map(|range| value.round().max(range.min).min(range.max)).into()
}

/// Returns from one row to the most that `action` takes, if it sets a table.
fn draw_table(action: CommandAction, random: &mut impl Rng) -> Option<TableContent> {
    let definition = action.get_definition();
    let ValueShape::Table { max_row_count: max_row_count @ 1.. } = definition.shape else { return None };
    let row_count = random.random_range(1..=max_row_count);
    Some(TableContent::new((0..row_count).flat_map(|_| definition.draw_row(|| random.random()).to_vec()).collect()))
}
