//! Operators, their rights and their tokens. The list is part of the [fleet record](crate::fleet_record).

mod administration;
mod authenticator;
mod list;
mod local_socket;

use std::fmt;
use std::str::FromStr;

use gerrow_api::ApiError;
use gerrow_record::CommandAction;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::administration::{OperatorReport, OperatorRequest, UnconfirmedGateway};
pub use self::authenticator::AccessConfig;
pub(crate) use self::authenticator::Authenticator;
pub use self::list::{OperatorEntry, OperatorList, TokenHash, generate_token};
pub use self::local_socket::send_local_request;

/// Each level includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rights {
    View,
    /// Setpoint commands.
    Command,
    /// Non-repeatable commands.
    Hazardous,
    /// Listing, adding and revoking operators, and changing the fleet.
    Admin,
}

impl fmt::Display for Rights {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["view", "command", "hazardous", "admin"][*self as usize])
    }
}

impl FromStr for Rights {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let mut levels = [Self::View, Self::Command, Self::Hazardous, Self::Admin].into_iter();
        let rights = levels.find(|rights| rights.to_string().eq_ignore_ascii_case(name));
        rights.ok_or_else(|| format!("unknown rights `{name}`; expected view, command, hazardous or admin"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Operator {
    pub name: String,
    pub rights: Rights,
}

impl Operator {
    /// Checks that the operator may submit or cancel `action`.
    pub fn authorize_action(&self, action: CommandAction) -> Result<(), ApiError> {
        let required = if action.get_definition().is_hazardous() { Rights::Hazardous } else { Rights::Command };
        self.require_rights(required, action.get_name())
    }

    pub(crate) fn require_rights(&self, required: Rights, action: &str) -> Result<(), ApiError> {
        if self.rights >= required {
            return Ok(());
        }
        let Self { name, rights } = self;
        Err(ApiError::Forbidden(format!("{action} needs `{required}` rights; operator {name} has `{rights}`")))
    }
}
