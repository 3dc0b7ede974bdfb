//! The hosts' conditions and the automatic moves, for `gerrow status` and `gerrow changes`.

use gerrow_api::changes::{AutomaticMove, FleetOverview, HostOverview};

use super::changes::format_processes;
use super::status::format_value;

const MAX_LISTED_MOVES: usize = 10;

fn format_lateness(lateness_us: Option<u32>) -> String {
    lateness_us.map(|lateness_us| format!(", lateness {:.1} ms", f64::from(lateness_us) / 1e3)).unwrap_or_default()
}

fn format_host(host: &HostOverview) -> String {
    let (role, state) = (format_value(host.role), format_value(host.state));
    let condition = host.condition.map(|condition| format!(", {}", format_value(condition))).unwrap_or_default();
    let lateness = format_lateness(host.lateness_us);
    let suspended = match host.suspended_aircraft.len() {
        0 => String::new(),
        count => format!(", {count} aircraft suspended"),
    };
    format!(
        "  {:<18} {role:<9} {state:<8} {} processes{condition}{lateness}{suspended}\n",
        host.name, host.process_count
    )
}

fn format_move(AutomaticMove { aircraft, processes, source, target, cause, lateness_us }: &AutomaticMove) -> String {
    let (subject, cause, lateness) = (format_processes(processes), format_value(cause), format_lateness(*lateness_us));
    format!("  aircraft {aircraft}: {subject} from {source} ({cause}{lateness}) to {target}\n")
}

pub fn format_hosts(FleetOverview { hosts, automatic_moves, .. }: &FleetOverview) -> String {
    let mut text = "hosts:\n".to_owned() + &String::from_iter(hosts.iter().map(format_host));
    if !automatic_moves.is_empty() {
        text += "latest automatic moves:\n";
        text.extend(automatic_moves[automatic_moves.len().saturating_sub(MAX_LISTED_MOVES)..].iter().map(format_move));
    }
    text
}
