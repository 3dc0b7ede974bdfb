//! Follows the aircraft's configurations: their keys and addresses, and whether this gateway serves them.

use std::sync::Arc;

use anyhow::Result;
use gerrow_gateway_core::leader::UplinkNode;
use gerrow_gateway_core::put_element;
use gerrow_record::{Event, Process};
use gerrow_runtime::clock::read_monotonic_ns;

use super::{Driver, create_initial_status};
use crate::AircraftLink;

impl<N: UplinkNode> Driver<'_, N> {
    /// Returns the index of a served aircraft.
    pub(super) fn find_index(&self, aircraft: u32) -> Option<usize> {
        self.indexes.get(&aircraft).copied().filter(|&index| self.served_numbers[index].is_some())
    }

    pub(super) fn replace_links(&mut self, links: Vec<AircraftLink>) -> Result<()> {
        let (mut changed_indexes, mut slots) = (Vec::new(), Vec::new());
        for link in links {
            let aircraft = link.node.keys.get_aircraft();
            let (was_served, is_served) = (self.find_index(aircraft).is_some(), link.is_served);
            if !was_served && !is_served {
                continue;
            }
            let index = *self.indexes.entry(aircraft).or_insert(self.links.len());
            if was_served != is_served {
                self.statuses.reset_row(index);
                slots.push((aircraft, is_served.then(|| create_initial_status(&link))));
                changed_indexes.push(index);
            } else if let Some(leadership) = &mut self.leadership {
                leadership.nodes[index].replace_keys(&link.node.keys);
            }
            if !was_served {
                let event = Event::Started { pid: std::process::id() };
                self.recorder.record_event(aircraft, Process::GATEWAY, read_monotonic_ns(), event);
            }
            self.ground_links.set_link(index, &link, &self.gateway.get_group().membership);
            put_element(&mut self.served_numbers, index, is_served.then_some(aircraft));
            put_element(&mut self.links, index, link);
        }
        if !slots.is_empty() {
            self.gateway.update_served_aircraft(slots);
            self.followed_roster = Arc::default();
            self.reload_journal()?;
            if let Some(mut leadership) = self.leadership.take() {
                self.load_aircraft(&mut leadership, changed_indexes)?;
                self.leadership = Some(leadership);
            }
        }
        Ok(())
    }

    /// It runs between a turn's requests and its admissions. So once a request that followed a change of the roster has
    /// committed, the journal has every command that the earlier roster admitted.
    pub(super) fn follow_roster(&mut self) {
        let (Some(leadership), roster) = (&mut self.leadership, self.gateway.get_roster()) else { return };
        if !Arc::ptr_eq(&roster, &self.followed_roster) {
            leadership.leader.set_refusals(self.gateway.list_refusals(), roster.paused_aircraft.clone());
            self.followed_roster = roster;
        }
    }
}
