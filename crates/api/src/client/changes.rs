//! The requests that change a fleet in flight.

use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http::Method;

use super::{Client, ClientError};
use crate::changes::{ChangePlan, ChangeProgress, ChangeRequest, FleetChange};

/// The gateway may wait 3 s for a new host, and then plans.
const PLANNING_TIME: Duration = Duration::from_secs(6);

fn format_change_path(id: &str) -> String {
    format!("/v1/fleet/changes/{}", utf8_percent_encode(id, NON_ALPHANUMERIC))
}

impl Client {
    pub fn plan_change(&self, change: &FleetChange) -> Result<ChangePlan, ClientError> {
        self.send_request(Method::POST, "/v1/fleet/plans", Some(serde_json::json!(change)), PLANNING_TIME)
    }

    pub fn submit_change(&self, request: &ChangeRequest) -> Result<ChangeProgress, ClientError> {
        self.send_request(Method::POST, "/v1/fleet/changes", Some(serde_json::json!(request)), PLANNING_TIME)
    }

    pub fn get_change(&self, id: &str) -> Result<ChangeProgress, ClientError> {
        self.fetch_json(&format_change_path(id))
    }

    pub fn cancel_change(&self, id: &str) -> Result<ChangeProgress, ClientError> {
        self.send_request(Method::DELETE, &format_change_path(id), None, Duration::ZERO)
    }
}
