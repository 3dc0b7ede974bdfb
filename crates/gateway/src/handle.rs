//! The gateway as the HTTP API and the MAVLink adapter see it.

use std::ops::Range;
use std::time::Duration;

use gerrow_record::CommandId;
use tokio::sync::broadcast;

use crate::api::{Aircraft, AircraftDetail, ApiError, Command, CommandRequest, Update};
use crate::operators::Operator;

/// A cloneable handle. The bodies follow in the next commit; the signatures are final.
#[derive(Clone)]
pub struct Gateway;

fn report_missing<T>() -> Result<T, ApiError> {
    Err(ApiError::Unavailable("the driver is not implemented".into()))
}

impl Gateway {
    pub fn get_aircraft_range(&self) -> Range<u32> {
        0..0
    }

    /// Returns the command once it is durable. The same ID and body again return the same command.
    pub async fn submit_command(&self, _aircraft: u32, _: &CommandRequest, _: &Operator) -> Result<Command, ApiError> {
        report_missing()
    }

    pub async fn cancel_command(&self, _: &CommandId, _: &Operator) -> Result<Command, ApiError> {
        report_missing()
    }

    pub async fn get_command(&self, _: &CommandId) -> Result<Command, ApiError> {
        report_missing()
    }

    /// Returns the command when it has an outcome, or as it is after `timeout`.
    pub async fn wait_for_outcome(&self, _: &CommandId, _timeout: Duration) -> Result<Command, ApiError> {
        report_missing()
    }

    pub fn list_aircraft(&self) -> Vec<Aircraft> {
        Vec::new()
    }

    pub fn get_aircraft_detail(&self, _aircraft: u32) -> Result<AircraftDetail, ApiError> {
        report_missing()
    }

    pub fn subscribe_updates(&self) -> broadcast::Receiver<Update> {
        broadcast::channel(1).1
    }
}
