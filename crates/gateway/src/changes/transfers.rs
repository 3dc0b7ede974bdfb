//! Sends an aircraft's rows and its configuration to another gateway, and receives those of others.
//!
//! 1. The source copies the final commands, while the aircraft takes new ones. The target shows that it reaches the aircraft.
//! 2. It *pauses* the aircraft: it takes only protective commands, waits for the open ones, and copies those too. A failure
//!    or a timeout ends the pause, and the source serves the aircraft as before.
//! 3. It hands the aircraft over, which is the commit point, and so refuses every new command.
//! 4. It copies what is left, and offers the configuration until the target has installed the next.
//!
//! P2: step 1 begins only once the source's journal has no gap for the aircraft. The target takes its own `id_prefix` as proof
//! that an absent ID is new, but the source may have accepted IDs with that prefix.
//!
//! Each new leader starts again from 1, or after the handover from 4. The pause is only in its leader's memory, so no safety
//! rests on it: it leaves step 4 nothing to wait for, and proves that the target was up just before the commit point.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::select_ok;
use gerrow_api::{ApiError, Command};
use gerrow_changes::{Coordinator, Inventory};
use gerrow_configuration::{Configuration, HostIdentity};
use gerrow_journal::replication::{Connection, GatewayService, MemberId};
use gerrow_journal::{AircraftExport, ExportScope, JournalReader, StoredValue, ValueEdit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::store::KEY_PREFIX;
use super::{ChangeCall, Service};
use crate::Gateway;
use crate::blocking::run_blocking;

const MAX_RUNNING_TRANSFERS: usize = 4;
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// For the open commands, and for the copy in a pause. A command that takes longer has a dead actuator.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub enum TransferCall {
    /// From an added gateway to the leader of gateway 0.
    GetInventory,
    /// To the source's leader. The reply is the last configuration, or null if the transfer is not due.
    /// In `checked_term` the journal had every command of the aircraft.
    HandOver { aircraft: u32, gateway_index: usize, checked_term: u64 },
    /// To the source's leader.
    Report { aircraft: u32, result: Result<Configuration, String> },
    /// To the target's leader. Without `rows`, it only shows that the target commits, and can sign as the source does.
    Import { aircraft: u32, rows: Option<String>, authority_generation: u8 },
    /// To the target's leader. It fails unless that can exchange configurations with one of the hosts, which tells the others.
    ProbeHosts { hosts: Vec<HostIdentity> },
    /// To the target's leader. The reply is its own configuration, or null until it has installed that.
    Offer { configuration: Configuration, values: Vec<StoredValue> },
}

impl Service {
    pub(super) fn answer_transfer_call(
        &self,
        coordinator: &mut Coordinator,
        term: u64,
        call: TransferCall,
    ) -> Result<serde_json::Value, ApiError> {
        let commit_edit = |edit| match self.store.commit_edit(term, edit) {
            Ok(true) => Ok(()),
            Ok(false) => Err(ApiError::Conflict("its build has another format of rows".into())),
            Err(error) => Err(ApiError::Unavailable(format!("{error:#}"))),
        };
        Ok(match call {
            TransferCall::GetInventory => json!(coordinator.export_inventory()),
            TransferCall::HandOver { checked_term, .. } if checked_term != term => {
                return Err(ApiError::Conflict("the source's leader has changed".into()));
            }
            TransferCall::HandOver { aircraft, gateway_index, .. } => {
                json!(coordinator.hand_over_aircraft(aircraft, gateway_index))
            }
            TransferCall::Report { aircraft, result } => json!(coordinator.report_transfer(aircraft, result)),
            TransferCall::Import { authority_generation, .. }
                if authority_generation > self.config.settings.authority_generation =>
            {
                return Err(ApiError::Conflict(format!(
                    "its key file lacks generation {authority_generation} of the authority"
                )));
            }
            TransferCall::Import { aircraft, rows, .. } => {
                let rows = rows.filter(|_| coordinator.is_import_allowed(aircraft)).map(hex::decode).transpose();
                let rows = rows.map_err(|error| ApiError::Invalid(error.to_string()))?;
                json!(commit_edit(rows.map_or(ValueEdit::Put(Vec::new()), ValueEdit::ImportRows))?)
            }
            // The request has waited for the hosts.
            TransferCall::ProbeHosts { .. } => json!(()),
            TransferCall::Offer { configuration, values } => {
                if coordinator.is_arrival_new(&configuration) {
                    commit_edit(ValueEdit::Put(values))?;
                }
                json!(coordinator.receive_aircraft(configuration))
            }
        })
    }
}

/// Answers the other gateways until the replica stops.
pub async fn serve_transfers(gateway: Gateway) {
    while let Some(connection) = gateway.get_group().accept_other_gateway(GatewayService::Transfer).await {
        tokio::spawn(answer_calls(gateway.clone(), connection));
    }
}

async fn answer_calls(gateway: Gateway, mut connection: Connection) -> Result<()> {
    loop {
        let call = serde_json::from_str(&connection.read_frame::<String>(REPLY_TIMEOUT).await?)?;
        connection.write_frame(&gateway.call_change_service(&ChangeCall::Transfer(call)).await).await?;
        connection.flush_frames().await?;
    }
}

/// One leadership's tasks, by aircraft and target. Dropping it ends them.
pub struct Transfers {
    gateway: Gateway,
    runtime: Handle,
    authority_generation: u8,
    tasks: BTreeMap<(u32, usize), JoinHandle<()>>,
}

impl Transfers {
    pub fn new(gateway: Gateway, runtime: Handle, authority_generation: u8) -> Self {
        Self { gateway, runtime, authority_generation, tasks: BTreeMap::new() }
    }

    /// Call it once the coordinator's state is stored.
    pub fn follow_coordinator(&mut self, coordinator: &Coordinator) {
        let due = Vec::from_iter(coordinator.iter_transfers());
        self.tasks.extract_if(.., |key, _| !due.contains(key)).for_each(|(_, task)| task.abort());
        for (aircraft, gateway_index) in due {
            if self.tasks.len() < MAX_RUNNING_TRANSFERS && !self.tasks.contains_key(&(aircraft, gateway_index)) {
                let directory = self.gateway.get_data_directory().to_owned();
                let hosts = coordinator.list_onboard_hosts(aircraft);
                let transfer = Transfer {
                    hosts,
                    gateway: self.gateway.clone(),
                    directory,
                    aircraft,
                    gateway_index,
                    authority_generation: self.authority_generation,
                };
                self.tasks.insert((aircraft, gateway_index), self.runtime.spawn(transfer.repeat_attempts()));
            }
        }
    }
}

impl Drop for Transfers {
    fn drop(&mut self) {
        self.tasks.values().for_each(JoinHandle::abort);
    }
}

struct Transfer {
    gateway: Gateway,
    directory: PathBuf,
    /// Of the aircraft's onboard processes.
    hosts: Vec<HostIdentity>,
    aircraft: u32,
    gateway_index: usize,
    authority_generation: u8,
}

async fn call_target<T: DeserializeOwned>(connection: &mut Connection, call: &TransferCall) -> Result<T> {
    connection.write_frame(&serde_json::to_string(call)?).await?;
    connection.flush_frames().await?;
    Ok(serde_json::from_str(&connection.read_frame::<Result<String, ApiError>>(REPLY_TIMEOUT).await??)?)
}

pub async fn fetch_inventory(gateway: &Gateway) -> Result<Inventory> {
    let membership = &gateway.get_group().membership;
    let calls = (0..membership.gateways[0].len()).map(|replica_index| {
        Box::pin(async move {
            let peer = MemberId { gateway_index: 0, replica_index };
            let mut connection = Connection::connect_to_gateway(membership, peer, GatewayService::Transfer).await?;
            call_target(&mut connection, &TransferCall::GetInventory).await
        })
    });
    Ok(select_ok(calls).await?.0)
}

impl Transfer {
    async fn repeat_attempts(self) {
        let Self { aircraft, gateway_index, .. } = self;
        // A replica with an earlier key file lacks an added gateway, and reports that it can't connect.
        let replica_count = self.gateway.get_group().membership.gateways.get(gateway_index).map_or(1, Vec::len);
        for replica_index in (0..replica_count).cycle() {
            let result = self.run_attempt(MemberId { gateway_index, replica_index }).await;
            let result = result.map_err(|error| format!("gateway {gateway_index}: {error:#}"));
            let _ = self.call_source::<()>(TransferCall::Report { aircraft, result }).await;
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn call_source<T: DeserializeOwned>(&self, call: TransferCall) -> Result<T> {
        Ok(serde_json::from_str(&self.gateway.call_change_service(&ChangeCall::Transfer(call.into())).await?)?)
    }

    async fn run_attempt(&self, target: MemberId) -> Result<Configuration> {
        let (&Self { aircraft, gateway_index, .. }, membership) = (self, &self.gateway.get_group().membership);
        let connect = || Connection::connect_to_gateway(membership, target, GatewayService::Transfer);
        let (mut export, directory) = (AircraftExport::new(aircraft), &self.directory);
        let mut read_chunks = |scope| {
            let reader = JournalReader::open_journal(directory)?;
            let view = reader.begin_read()?;
            anyhow::Ok((export.read_chunks(&view, scope)?, export.read_values(&view)?))
        };
        // The export reads every segment, so a target that is down is noticed first.
        self.send_chunks(&mut connect().await?, Vec::new()).await?;
        let checked_term = self.gateway.check_complete_history(aircraft).await?;
        let (chunks, _) = run_blocking(|| read_chunks(ExportScope::FinalCommands)).await?;
        let mut connection = connect().await?;
        self.send_chunks(&mut connection, chunks).await?;

        let mut pause = None;
        if !self.gateway.list_refusals().contains_key(&aircraft) {
            call_target::<()>(&mut connection, &TransferCall::ProbeHosts { hosts: self.hosts.clone() }).await?;
            self.wait_until_commands_flow().await?;
            pause = Some(self.gateway.pause_aircraft(aircraft));
            let copy_rows = async {
                self.wait_for_commands(|_| true).await?;
                let (chunks, _) = run_blocking(|| read_chunks(ExportScope::FinalCommands)).await?;
                self.send_chunks(&mut connection, chunks).await
            };
            timeout(PAUSE_TIMEOUT, copy_rows).await.unwrap_or_else(|error| Err(error.into())).context("aborted")?;
        }
        let configuration: Option<Configuration> =
            self.call_source(TransferCall::HandOver { aircraft, gateway_index, checked_term }).await?;
        let configuration = configuration.ok_or_else(|| anyhow!("another change of the aircraft comes first"))?;
        drop(pause);
        // The target gives up a command that is still open, as a restarted gateway would.
        timeout(PAUSE_TIMEOUT, self.wait_for_commands(|_| true)).await.unwrap_or(Ok(()))?;
        self.wait_for_commands(|command| command.action.is_protective()).await?;
        let (chunks, mut values) = run_blocking(|| read_chunks(ExportScope::AllCommands)).await?;
        self.send_chunks(&mut connection, chunks).await?;
        values.retain(|value| !value.key.starts_with(KEY_PREFIX));
        let offer = TransferCall::Offer { configuration, values };
        let deadline = Instant::now() + REPLY_TIMEOUT;
        while Instant::now() < deadline {
            match call_target(&mut connection, &offer).await? {
                Some(installed) => return Ok(installed),
                None => sleep(POLL_INTERVAL).await,
            }
        }
        Err(anyhow!("it has the aircraft, and waits for one of the aircraft's hosts or of its own"))
    }

    async fn send_chunks(&self, connection: &mut Connection, chunks: Vec<Vec<u8>>) -> Result<()> {
        let mut all_rows = Vec::from_iter(chunks.into_iter().map(Some));
        all_rows.resize(all_rows.len().max(1), None);
        for rows in all_rows {
            call_target::<()>(
                connection,
                &TransferCall::Import {
                    aircraft: self.aircraft,
                    rows: rows.map(hex::encode),
                    authority_generation: self.authority_generation,
                },
            )
            .await?;
        }
        Ok(())
    }

    /// Returns the commands that may still execute. This replica's journal then has every one that has been accepted.
    async fn list_open_commands(&self) -> Result<Vec<Command>> {
        // The commit of no value follows those of all accepted commands.
        self.gateway.put_values::<()>(Vec::new()).await?;
        self.gateway.get_group().wait_until_current().await?;
        let list_commands = || JournalReader::open_journal(&self.directory)?.begin_read()?.list_commands_in_flight();
        let mut commands = run_blocking(list_commands).await.context("cannot read this gateway's open commands")?;
        commands.retain(|command| command.aircraft == self.aircraft);
        Ok(commands)
    }

    async fn wait_for_commands(&self, is_awaited: impl Fn(&Command) -> bool) -> Result<()> {
        while self.list_open_commands().await?.iter().any(&is_awaited) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the open commands end quickly enough for a pause. It fails before the target closes the idle connection.
    async fn wait_until_commands_flow(&self) -> Result<()> {
        const CAUSE: &str = "the aircraft has open commands that don't end";
        for _ in 0..REPLY_TIMEOUT.as_secs() / PAUSE_TIMEOUT.as_secs() - 1 {
            let earlier = self.list_open_commands().await?;
            let is_earlier = |command: &Command| earlier.iter().any(|other| other.id == command.id);
            if let Ok(result) = timeout(PAUSE_TIMEOUT, self.wait_for_commands(is_earlier)).await {
                return result;
            }
            self.call_source::<()>(TransferCall::Report { aircraft: self.aircraft, result: Err(CAUSE.into()) }).await?;
        }
        Err(anyhow!(CAUSE))
    }
}
