//! Why a command was refused or lost.

use serde::{Deserialize, Serialize};

/// The text of each variant is the `reason` that an operator sees. Stored logs hold the variant index, so new variants
/// go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RejectionCause {
    #[error("cancelled")]
    Cancelled,
    #[error("its time to live ended before it could execute")]
    Expired,
    #[error("its time to live ended before the gateway could send it")]
    ExpiredInQueue,
    #[error("the aircraft is unreachable")]
    AircraftUnreachable,
    #[error("fewer than two channels are healthy")]
    ChannelsDown,
    #[error("both controllers are down")]
    ControllersDown,
    #[error("its actuator is not running")]
    ActuatorDown,
    #[error("its actuator restarted before it could execute")]
    ActuatorRestarted,
    #[error("its actuator or that of an earlier command did not respond in time, and a later command was waiting")]
    Overtaken,
    #[error("the gateway restarted before it could execute")]
    GatewayRestarted,
    #[error("a fuel cut or a setpoint that was issued later has replaced it")]
    Superseded,
    #[error("its ID already names another command in the aircraft's logs")]
    IdConflict,
    #[error("there was no proof that its ID is new: the gateway had restarted, and an onboard log was unreachable")]
    IdUnproven,
    #[error("its value is outside {min_m_s} to {max_m_s} m/s, the range at the altitude setpoint; descend first")]
    AirspeedTooLow { min_m_s: u16, max_m_s: u16 },
    #[error("its value is outside {min_m} to {max_m} m, the range at the airspeed setpoint; raise the airspeed first")]
    AltitudeTooHigh { min_m: u16, max_m: u16 },
    #[error("two channels failed or restarted before they could bind it; the control law may fail on its value")]
    LawFailed,
    #[error("it conflicts with the aircraft's other settings")]
    SettingsConflict,
    #[error("its rows were still on their way, and a later protective command was waiting")]
    StagingOvertaken,
}
