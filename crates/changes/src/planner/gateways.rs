//! Plans the changes of the gateways: their number, their replicas and their aircraft.

use gerrow_api::ApiError;
use gerrow_api::changes::{PlannedStep, StepKind};

use super::Planner;
use crate::gateways::KEYGEN_ADVICE;
use crate::records::Goal;

impl Planner<'_> {
    /// Returns the previous count.
    pub(super) fn set_gateway_count(&mut self, gateway_count: usize) -> Result<usize, ApiError> {
        let (previous_count, known_count) =
            (self.inventory.count_gateways(self.settings), self.settings.count_gateways());
        if !(1..=known_count).contains(&gateway_count) {
            return Err(ApiError::Conflict(format!(
                "the fleet file has {gateway_count} [[gateway]] tables, and the key file of this gateway's leader \
                 {known_count}; {KEYGEN_ADVICE}"
            )));
        }
        self.plan.edits.extend((previous_count..gateway_count).map(|index| format!("add gateway {index}")));
        self.plan.edits.extend((gateway_count..previous_count).map(|index| format!("remove gateway {index}")));
        self.inventory.gateway_count = Some(gateway_count);
        Ok(previous_count)
    }

    /// A removed gateway gives away all its aircraft, and any other gives the added gateways an equal share.
    pub(super) fn divide_aircraft(&mut self, previous_gateway_count: usize) -> Result<(), ApiError> {
        let (own_index, gateway_count) = (self.settings.gateway_index, self.inventory.count_gateways(self.settings));
        let aircraft = self.list_running_aircraft();
        let (targets, leaving_count) = if own_index >= gateway_count {
            (0..gateway_count, aircraft.len())
        } else if own_index < previous_gateway_count {
            let added = previous_gateway_count..gateway_count;
            // The remainders of the gateways' shares are spread by their indexes.
            (added.clone(), (aircraft.len() * added.len() + own_index) / gateway_count)
        } else {
            return Ok(());
        };
        // Consecutive aircraft stay together, since a gateway's telemetry covers the range of its aircraft.
        for (position, &number) in aircraft[aircraft.len() - leaving_count..].iter().enumerate() {
            let offset = (own_index + position * targets.len() / leaving_count) % targets.len();
            self.transfer_aircraft(number, targets.start + offset)?;
        }
        Ok(())
    }

    pub(super) fn replace_replicas(
        &mut self,
        gateways: &[Vec<String>],
        healthy_replicas: &[String],
    ) -> Result<(), ApiError> {
        for (index, names) in gateways.iter().enumerate() {
            let replacements = self.inventory.replace_replica(self.settings, (index, names), healthy_replicas)?;
            for hosts in &replacements {
                let [old, new] = hosts.map(|host_index| self.inventory.get_name(host_index));
                self.plan.edits.push(format!("replace the replica of gateway {index} on {old} by one on {new}"));
            }
            if index == self.settings.gateway_index && !replacements.is_empty() {
                let aircraft = self.list_running_aircraft();
                let describe_absence =
                    || format!("gateway {index} has no aircraft, whose configurations would name its replicas");
                let &first = aircraft.first().ok_or_else(|| ApiError::Conflict(describe_absence()))?;
                self.goals.extend(aircraft.into_iter().map(|aircraft| (aircraft, Goal::FollowGateway)));
                self.goals.push((first, Goal::AwaitReplicas));
            }
        }
        Ok(())
    }

    pub(super) fn transfer_aircraft(&mut self, aircraft: u32, gateway_index: usize) -> Result<(), ApiError> {
        let (gateway_count, aircraft_count) = (
            self.inventory.count_gateways(self.settings).min(self.settings.count_gateways()),
            self.inventory.aircraft_count,
        );
        let refusal = match self.configurations.get(&aircraft) {
            _ if gateway_index >= gateway_count => {
                format!("there is no gateway {gateway_index}; the fleet has {gateway_count}, numbered from 0")
            }
            _ if aircraft >= aircraft_count => {
                format!("there is no aircraft {aircraft}; the fleet has {aircraft_count}, numbered from 0")
            }
            _ if self.inventory.retired_aircraft.contains(&aircraft) => format!("aircraft {aircraft} is retired"),
            _ if gateway_index == self.settings.gateway_index => return Ok(()),
            None if self.inventory.gateway_indexes.get(&aircraft) == Some(&self.settings.gateway_index) => {
                format!("aircraft {aircraft} is still being added")
            }
            None => return Ok(()),
            Some(_) if !self.settings.has_shared_gateway_keys => {
                "only the key files of `gerrow keygen` let a gateway serve another's aircraft".into()
            }
            Some(_) => {
                self.goals.push((aircraft, Goal::Transfer { gateway_index }));
                let [source, target] =
                    [self.settings.gateway_index, gateway_index].map(|index| Some(index.to_string()));
                self.plan.steps.push(PlannedStep {
                    aircraft,
                    kind: StepKind::TransferAircraft,
                    processes: Vec::new(),
                    source,
                    target,
                });
                return Ok(());
            }
        };
        Err(ApiError::Conflict(refusal))
    }
}
