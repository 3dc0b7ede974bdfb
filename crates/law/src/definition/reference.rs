//! The reference aircraft's discrete actions. Its settings are [`Setpoints`](crate::Setpoints).

/// A cargo hold, an engine and its fuel valve.
#[derive(crate::Actions)]
pub enum ReferenceActions {
    #[action(actuator = "cargo", role = PayloadRelease)]
    ReleaseCargo,
    #[action(actuator = "engine", role = EngineStart)]
    RestartEngine,
    #[action(actuator = "fuel", role = EngineStop, protective, supersedes = RestartEngine)]
    CutFuelValve,
}
