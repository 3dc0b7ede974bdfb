//! `gerrow events`.

use std::process::ExitCode;
use std::sync::Arc;

use gerrow_api::{AircraftEvent, EventKind, UnreachableGateway};
use gerrow_checker::Timestamp;
use gerrow_law::Law;
use gerrow_record::AircraftName;
use gerrow_runtime::output::write_result;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use super::client::ClientArguments;

const MAX_PAGE_EVENTS: usize = 500;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only this aircraft's events
    #[arg(long, value_name = "N|TAIL_NUMBER")]
    aircraft: Option<AircraftName>,
    /// Only events of this kind, such as restarted or safe_state_entered
    #[arg(long)]
    kind: Option<EventKind>,
    /// The earliest RFC 3339 time, such as 2027-01-08T14:03:07Z
    #[arg(long, value_name = "TIME")]
    since: Option<Timestamp>,
    /// The latest RFC 3339 time
    #[arg(long, value_name = "TIME")]
    until: Option<Timestamp>,
    /// Print the newest N matches
    #[arg(long, value_name = "N", default_value = "500")]
    limit: std::num::NonZeroUsize,
    #[command(flatten)]
    client: ClientArguments,
}

/// The API's, also over several gateways.
#[derive(Default, Serialize, Deserialize)]
struct EventPage {
    events: Vec<AircraftEvent>,
    next: Option<serde_json::Value>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unreachable_gateways: Vec<UnreachableGateway>,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let client = arguments.client.create_client()?;
    let mut matches = EventPage::default();
    loop {
        let parameters = [
            Some(format!("limit={}", MAX_PAGE_EVENTS.min(arguments.limit.get() - matches.events.len()))),
            arguments.aircraft.as_ref().map(|aircraft| format!("aircraft={aircraft}")),
            arguments.kind.map(|kind| format!("kind={kind}")),
            arguments.since.map(|time| format!("since_ms={}", time.as_millisecond().max(0))),
            arguments.until.map(|time| format!("until_ms={}", time.as_millisecond().max(0))),
            matches.next.as_ref().map(|next| format!("before={}", next.to_string().trim_matches('"'))),
        ];
        let query = parameters.into_iter().flatten().collect::<Vec<_>>().join("&");
        let page: EventPage = client.fetch_json(&format!("/v1/history/events?{query}"))?;
        matches.events.extend(page.events);
        page.unreachable_gateways
            .iter()
            .for_each(|gateway| print_warning!("warning: events are missing, since {gateway}"));
        matches.unreachable_gateways.extend(page.unreachable_gateways);
        matches.next = page.next;
        if matches.next.is_none() || matches.events.len() >= arguments.limit.get() {
            break;
        }
    }
    write_result(&match arguments.client.json {
        true => serde_json::to_string(&matches)? + "\n",
        false => matches.events.iter().rev().map(format_event).collect::<anyhow::Result<_>>()?,
    })?;
    if matches.next.is_some() {
        print_warning!("Older events match too; raise --limit or set --until.");
    }
    Ok(ExitCode::SUCCESS)
}

fn format_event(AircraftEvent { time_unix_us, aircraft, kind, cause, .. }: &AircraftEvent) -> anyhow::Result<String> {
    let time = Timestamp::from_microsecond(i64::try_from(*time_unix_us)?)?;
    Ok(format!("{time:.3}  aircraft {aircraft:<3}  {kind:<18}  {cause}\n"))
}
