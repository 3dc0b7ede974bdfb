//! What operators are shown of the ground link.

use gerrow_api::{AlertLevel, LinkHealth, LinkState};
use gerrow_record::Process;
use gerrow_relay::LinkStatus;
use gerrow_uplink::AircraftStatus;

/// Returns whether relays are heard, and none of them gets the gateway's packets.
pub fn is_uplink_down(status: &AircraftStatus) -> bool {
    let mut heard = status.links.iter().filter(|link| !link.is_silent).peekable();
    heard.peek().is_some() && heard.all(|link| link.is_unresponsive)
}

/// An aircraft without any path is unreachable, which has its own alert.
pub(crate) fn list_link_alerts(status: &AircraftStatus) -> Vec<(AlertLevel, String)> {
    let create_alert = |link: &LinkStatus| {
        let format_name = || match Process::RELAYS[usize::from(link.relay_index)] {
            relay if status.links.len() > Process::RELAYS.len() => format!("{relay} on link {}", link.link_index),
            relay => relay.to_string(),
        };
        if link.is_unresponsive {
            let level = if is_uplink_down(status) { AlertLevel::Critical } else { AlertLevel::Warning };
            return Some((level, format!("the gateway hears {}, but its datagrams don't arrive there", format_name())));
        }
        (link.is_silent && link.is_other_path_heard)
            .then(|| (AlertLevel::Warning, format!("{} is silent", format_name())))
    };
    status.links.iter().filter_map(create_alert).collect()
}

pub(super) fn describe_link(link: &LinkStatus) -> LinkState {
    let [loss_from_aircraft, loss_to_aircraft] = link.loss_per_thousand.map(|loss| f64::from(loss) / 1000.0);
    let [kbit_s_from_aircraft, kbit_s_to_aircraft] =
        link.bytes_per_second.map(|rate| (f64::from(rate) * 0.08).round() / 10.0);
    LinkState {
        link: link.link_index,
        relay: link.relay_index,
        health: match link {
            LinkStatus { is_silent: true, .. } => LinkHealth::Silent,
            LinkStatus { is_unresponsive: true, .. } => LinkHealth::OneWay,
            LinkStatus { is_congested: true, .. } => LinkHealth::Congested,
            LinkStatus { round_trip_ms: None, .. } => LinkHealth::Connecting,
            _ => LinkHealth::Healthy,
        },
        round_trip_ms: link.round_trip_ms.filter(|_| !link.is_silent),
        loss_from_aircraft,
        loss_to_aircraft,
        kbit_s_from_aircraft,
        kbit_s_to_aircraft,
    }
}
