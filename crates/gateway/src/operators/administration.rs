//! An administrator's requests, from the HTTP API or the local socket.

use futures_util::future::join_all;
use gerrow_api::ApiError;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::ToSchema;

use super::{Authenticator, OperatorList};
use crate::fleet_record::FleetRecord;

/// Each is idempotent.
#[derive(Clone, Serialize, Deserialize)]
pub enum OperatorRequest {
    List,
    Import(OperatorList),
    Revoke { name: String },
}

impl OperatorRequest {
    fn apply_to(&self, operators: &OperatorList) -> Result<OperatorList, ApiError> {
        let mut changed = operators.clone();
        match self {
            Self::List => {}
            Self::Import(list) => changed.import_list(list)?,
            Self::Revoke { name } => changed.revoke_operator(name)?,
        }
        Ok(changed)
    }
}

/// The fleet's operators after a request.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct OperatorReport {
    pub gateway_epoch: u64,
    pub version: u64,
    #[serde(flatten)]
    pub list: OperatorList,
    /// The gateways that may still have another list. The first gateway asks all others, and they ask only the first.
    pub unconfirmed_gateways: Vec<UnconfirmedGateway>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedGateway {
    /// Its position among the fleet file's gateways, from 0.
    pub index: usize,
    pub hosts: Vec<String>,
    pub reason: String,
}

impl Authenticator {
    /// The caller has checked that an administrator sent `request`.
    pub async fn handle_request(&self, request: OperatorRequest) -> Result<OperatorReport, ApiError> {
        self.store.wait_until_current(Instant::now()).await?;
        if !matches!(request, OperatorRequest::List) {
            self.check_ownership()?;
            let update = |record: &FleetRecord| Ok(record.replace_operators(request.apply_to(&record.operators)?));
            match self.store.update_record(update).await {
                // Decided after the exchanges: another gateway's copy may have the operator.
                Err(ApiError::NotFound(_)) => {}
                Err(error) => return Err(error),
                Ok(_) => self.store.store_revocations().await?,
            }
        }
        let confirm_gateway = async |index| {
            let error = self.store.exchange_record(index).await.err()?;
            Some(UnconfirmedGateway { index, hosts: self.list_hosts(index), reason: format!("{error:#}") })
        };
        let unconfirmed_gateways =
            Vec::from_iter(join_all(self.store.iter_partners().map(confirm_gateway)).await.into_iter().flatten());
        let record = self.store.read_record().await?;
        match (request.apply_to(&record.operators), unconfirmed_gateways.first()) {
            // An exchange may have found a newer copy, or an upgraded gateway's own operator of the same name.
            (Ok(expected), _) if expected.entries != record.operators.entries => {
                return Err(ApiError::Unavailable("the operators were changed meanwhile; repeat the request".into()));
            }
            (Err(ApiError::NotFound(_)), Some(UnconfirmedGateway { index, reason, .. })) => {
                return Err(ApiError::Unavailable(format!(
                    "the first gateway has no such operator, but gateway {index} may have: {reason}"
                )));
            }
            (Err(error @ ApiError::NotFound(_)), None) => return Err(error),
            _ => {}
        }
        let (gateway_epoch, version) = (record.gateway_epoch, record.version);
        Ok(OperatorReport { gateway_epoch, version, list: record.operators, unconfirmed_gateways })
    }

    fn check_ownership(&self) -> Result<(), ApiError> {
        if !self.store.is_first_gateway() {
            let hosts = self.list_hosts(0).join(", ");
            return Err(ApiError::Conflict(format!(
                "only the first gateway changes the operators; its hosts are {hosts}"
            )));
        }
        if !self.requires_token() {
            return Err(ApiError::Conflict(
                "this gateway requires no token; start it with --require-tokens, or with `require_tokens = true` in the \
                 fleet file"
                    .into(),
            ));
        }
        Ok(())
    }

    fn list_hosts(&self, gateway_index: usize) -> Vec<String> {
        let replicas = &self.store.gateway.get_group().membership.gateways[gateway_index];
        replicas.iter().map(|replica| replica.get_host()).collect()
    }
}
