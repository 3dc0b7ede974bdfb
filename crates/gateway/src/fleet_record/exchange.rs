//! The exchange between the first gateway and another. Any replica of either may begin it.
//!
//! 1. The other gateway sends its copy, and the revocations that it knows.
//! 2. The first gateway reconciles its record with them, commits the result, and sends it.
//! 3. The other gateway commits that if it succeeds its copy, and sends the digest of what it then has.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use gerrow_journal::replication::{Connection, GatewayService, MemberId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::store::REPLY_TIMEOUT;
use super::{FleetRecord, RecordStore};
use crate::operators::TokenHash;

impl RecordStore {
    /// Yields the index of each gateway with which this one exchanges the record.
    pub fn iter_partners(&self) -> Range<usize> {
        if self.is_first_gateway() { 1..self.gateway.get_group().membership.gateways.len() } else { 0..1 }
    }

    /// Succeeds once this gateway and gateway `gateway_index` have committed records with the same digest.
    pub async fn exchange_record(self: &Arc<Self>, gateway_index: usize) -> Result<()> {
        let membership = &self.gateway.get_group().membership;
        let replicas = &membership.gateways[gateway_index];
        ensure!(
            !replicas.is_empty(),
            "key files of version 1 have no keys between gateways; run `gerrow keygen` again"
        );
        let exchanges = replicas.iter().enumerate().map(|(replica_index, replica)| {
            let exchange = async move {
                let peer = MemberId { gateway_index, replica_index };
                self.run_exchange(Connection::connect_to_gateway(membership, peer, GatewayService::FleetRecord).await?)
                    .await
            };
            Box::pin(async move { exchange.await.with_context(|| replica.get_host()) })
        });
        let (group, deadline) = (self.gateway.get_group(), Instant::now() + REPLY_TIMEOUT);
        let result = group.run_until_deadline(deadline, select_ok(Vec::from_iter(exchanges))).await;
        result.with_context(|| format!("no replica has confirmed within {REPLY_TIMEOUT:?}"))?.map(drop)
    }

    pub(super) async fn serve_exchanges(self: Arc<Self>) {
        while let Some(connection) = self.gateway.get_group().accept_other_gateway(GatewayService::FleetRecord).await {
            let store = self.clone();
            // The side that connects reports a failure.
            tokio::spawn(async move { store.run_exchange(connection).await });
        }
    }

    async fn run_exchange(self: &Arc<Self>, connection: Connection) -> Result<()> {
        let partner_index = connection.peer.gateway_index;
        ensure!(self.iter_partners().contains(&partner_index), "gateway {partner_index} is no partner of this one");
        if self.is_first_gateway() { self.send_record(connection).await } else { self.receive_record(connection).await }
    }

    async fn send_record(self: &Arc<Self>, mut connection: Connection) -> Result<()> {
        let (copy, revoked): (FleetRecord, BTreeSet<TokenHash>) = receive_json(&mut connection).await?;
        self.add_revocations(&revoked);
        let index = connection.peer.gateway_index;
        let record = self.update_record(|record| Ok(record.reconcile_copy(index, &copy, self.aircraft_count))).await?;
        send_json(&mut connection, &record).await?;
        let digest: [u8; 32] = receive_json(&mut connection).await?;
        // A concurrent exchange may have delivered a later version.
        let is_confirmed = digest == record.compute_digest() || digest == self.read_record().await?.compute_digest();
        ensure!(is_confirmed, "it keeps another list of operators");
        Ok(())
    }

    async fn receive_record(self: &Arc<Self>, mut connection: Connection) -> Result<()> {
        let copy = self.read_record().await?;
        send_json(&mut connection, &(copy, self.list_revocations())).await?;
        let record: FleetRecord = receive_json(&mut connection).await?;
        self.add_revocations(&record.operators.revoked);
        let select_newer = |copy: &FleetRecord| Ok(if record.is_successor_of(copy) { &record } else { copy }.clone());
        let digest = self.update_record(select_newer).await?.compute_digest();
        send_json(&mut connection, &digest).await
    }
}

async fn send_json(connection: &mut Connection, value: &impl Serialize) -> Result<()> {
    connection.write_frame(&serde_json::to_string(value)?).await?;
    connection.flush_frames().await
}

async fn receive_json<T: DeserializeOwned>(connection: &mut Connection) -> Result<T> {
    Ok(serde_json::from_str(&connection.read_frame::<String>(REPLY_TIMEOUT).await?)?)
}
