//! The requests that the leader's driver passes to the change service.

use gerrow_api::ApiError;
use gerrow_api::changes::{ChangeRequest, Deployment, DeploymentTarget, DesiredHost, FleetChange};
use gerrow_changes::{Balancer, Change, Coordinator, Inventory, Submission};
use gerrow_configuration::HostIdentity;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_journal::inbox::{ReplySender, Request};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::hosts::{fetch_identity, probe_hosts};
use super::transfers::TransferCall;
use super::{Input, Service};

/// The JSON of an [`Operation::Change`].
#[derive(Serialize, Deserialize)]
pub enum ChangeCall {
    DescribeFleet,
    Plan(FleetChange),
    Submit { request: ChangeRequest, operator: String },
    GetProgress(String),
    Cancel(String),
    Transfer(Box<TransferCall>),
}

impl ChangeCall {
    fn get_probed_hosts(&self) -> Option<&[HostIdentity]> {
        let Self::Transfer(call) = self else { return None };
        if let TransferCall::ProbeHosts { hosts } = &**call { Some(hosts) } else { None }
    }

    /// Returns the hosts that an `apply` adds, and those that get a gateway's replica, each with whether it does.
    fn list_unverified_hosts(&self, coordinator: &Coordinator) -> Vec<(String, bool)> {
        let (Self::Plan(FleetChange::Apply(fleet))
        | Self::Submit { request: ChangeRequest { change: FleetChange::Apply(fleet), .. }, .. }) = self
        else {
            return Vec::new();
        };
        let describe_host = |DesiredHost { name, .. }: &DesiredHost| {
            let index = coordinator.get_inventory().find_host(name).map(|host| host.identity.index);
            let gets_replica = fleet.gateways.iter().enumerate().any(|(gateway_index, hosts)| {
                hosts.iter().any(|host| host.eq_ignore_ascii_case(name))
                    && index.is_none_or(|index| !coordinator.list_gateway_hosts(gateway_index).contains(&index))
            });
            (index.is_none() || gets_replica).then(|| (name.clone(), gets_replica))
        };
        fleet.hosts.iter().filter_map(describe_host).collect()
    }
}

fn describe_change(change: &FleetChange) -> String {
    match change {
        FleetChange::Drain { host } => format!("drain {host}"),
        FleetChange::Undrain { host } => format!("undrain {host}"),
        FleetChange::RotateKeys => "rotate keys".into(),
        FleetChange::AddAircraft => "add an aircraft".into(),
        FleetChange::RetireAircraft { aircraft } => format!("retire aircraft {aircraft}"),
        FleetChange::Park { aircraft, is_parked: true } => format!("park aircraft {aircraft}"),
        FleetChange::Park { aircraft, is_parked: false } => format!("unpark aircraft {aircraft}"),
        FleetChange::Deploy(deployment) => describe_deployment(deployment),
        FleetChange::TransferAircraft { aircraft, gateway } => {
            format!("transfer aircraft {aircraft} to gateway {gateway}")
        }
        FleetChange::Apply(fleet) => {
            format!("apply fleet file {:.12}", blake3::hash(json!(fleet).to_string().as_bytes()).to_hex())
        }
    }
}

fn describe_deployment(deployment: &Deployment) -> String {
    let action = match &deployment.target {
        DeploymentTarget::Release { file_hash, build } => format!("deploy release {file_hash:.12} ({:.64})", build.law),
        DeploymentTarget::Predecessor { file_hash } => format!("roll back release {file_hash:.12}"),
        DeploymentTarget::HostExecutables => "deploy the hosts' executables".into(),
    };
    let scope = match deployment.aircraft[..] {
        [] => "all aircraft".into(),
        [aircraft] => format!("aircraft {aircraft}"),
        _ => format!("{} aircraft", deployment.aircraft.len()),
    };
    format!("{action} on {scope}, request {:.8}", blake3::hash(json!(deployment).to_string().as_bytes()).to_hex())
}

impl Service {
    /// Returns `None` if the request comes again, with the identities of its new hosts.
    pub(super) fn handle_request(
        &self,
        coordinator: &mut Coordinator,
        balancer: &Balancer,
        term: u64,
        request: Box<Request>,
        added_hosts: Option<Result<Vec<HostIdentity>, ApiError>>,
    ) -> Option<(ReplySender, Result<Reply, ApiError>)> {
        let Operation::Change(json) = &request.operation else { unreachable!("only changes are diverted") };
        let call: ChangeCall = match serde_json::from_str(json) {
            Ok(call) => call,
            Err(error) => return Some((request.reply, Err(ApiError::Invalid(error.to_string())))),
        };
        let names = call.list_unverified_hosts(coordinator);
        if added_hosts.is_none() && (!names.is_empty() || call.get_probed_hosts().is_some()) {
            let (config, inputs) = (self.config.clone(), self.inputs.clone());
            let _ = std::thread::Builder::new().spawn(move || {
                let added_hosts = Some(match call.get_probed_hosts() {
                    Some(hosts) => probe_hosts(&config, hosts).map(|()| Vec::new()),
                    None => {
                        names.iter().map(|(name, gets_replica)| fetch_identity(&config, name, *gets_replica)).collect()
                    }
                });
                let _ = inputs.send(Input::Request { term, request, added_hosts });
            });
            return None;
        }
        let result = added_hosts
            .transpose()
            .and_then(|hosts| self.answer_call(coordinator, balancer, term, call, hosts.unwrap_or_default()));
        Some((request.reply, result.map(|value| Reply::Change(value.to_string()))))
    }

    fn answer_call(
        &self,
        coordinator: &mut Coordinator,
        balancer: &Balancer,
        term: u64,
        call: ChangeCall,
        added_hosts: Vec<HostIdentity>,
    ) -> Result<serde_json::Value, ApiError> {
        Ok(match call {
            ChangeCall::DescribeFleet => json!(balancer.describe_fleet(coordinator)),
            ChangeCall::Plan(change) => {
                json!(coordinator.plan_change(&self.resolve_change(
                    coordinator.get_inventory(),
                    change,
                    added_hosts
                )?)?)
            }
            ChangeCall::Submit { request: ChangeRequest { id, change, revision }, operator } => {
                let submission = Submission { id, description: describe_change(&change), operator, revision };
                let change = self.resolve_change(coordinator.get_inventory(), change, added_hosts)?;
                json!(coordinator.submit_change(&change, submission)?)
            }
            ChangeCall::Transfer(call) => self.answer_transfer_call(coordinator, term, *call)?,
            ChangeCall::GetProgress(id) => json!(coordinator.get_progress(&id)?),
            ChangeCall::Cancel(id) => json!(coordinator.cancel_change(&id)?),
        })
    }

    fn resolve_change(
        &self,
        inventory: &Inventory,
        change: FleetChange,
        added_hosts: Vec<HostIdentity>,
    ) -> Result<Change, ApiError> {
        let find_index = |name: &str| match inventory.find_host(name) {
            Some(host) => Ok(host.identity.index),
            None => {
                Err(ApiError::Conflict(format!("the fleet has no host {name:?}; `gerrow changes` lists the hosts")))
            }
        };
        Ok(match change {
            FleetChange::Drain { host } => Change::Drain { host_index: find_index(&host)? },
            FleetChange::Undrain { host } => Change::Undrain { host_index: find_index(&host)? },
            FleetChange::RotateKeys => Change::RotateKeys,
            FleetChange::Deploy(deployment) => Change::Deploy(deployment),
            FleetChange::Park { aircraft, is_parked } => Change::Park { aircraft, is_parked },
            FleetChange::TransferAircraft { aircraft, gateway } => {
                Change::TransferAircraft { aircraft, gateway_index: gateway as usize }
            }
            FleetChange::AddAircraft => Change::AddAircraft,
            FleetChange::RetireAircraft { aircraft } => Change::RetireAircraft { aircraft },
            FleetChange::Apply(fleet) => {
                Change::Apply { fleet, added_hosts, healthy_replicas: self.list_healthy_replicas() }
            }
        })
    }
}
