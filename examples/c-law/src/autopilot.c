/* An autopilot in the form that code generators emit: global inputs, state and outputs, and a step function. */

struct {
    float altitude_m, heading_deg, airspeed_m_s, climb_rate_m_s, roll_deg;
    float altitude_setpoint_m, heading_setpoint_deg, airspeed_setpoint_m_s;
} autopilot_inputs;

struct {
    float elevator_trim, throttle_trim;
} autopilot_state;

struct {
    float elevator, aileron, throttle;
} autopilot_outputs;

static float clamp_value(float value, float min, float max) {
    return value < min ? min : value > max ? max : value;
}

void autopilot_compute_step(void) {
    float altitude_error = autopilot_inputs.altitude_setpoint_m - autopilot_inputs.altitude_m;
    float climb_error = clamp_value(0.1f * altitude_error, -5.0f, 5.0f) - autopilot_inputs.climb_rate_m_s;
    float airspeed_error = autopilot_inputs.airspeed_setpoint_m_s - autopilot_inputs.airspeed_m_s;
    float heading_error = autopilot_inputs.heading_setpoint_deg - autopilot_inputs.heading_deg;
    heading_error += heading_error > 180.0f ? -360.0f : heading_error < -180.0f ? 360.0f : 0.0f;
    float roll_error = clamp_value(1.5f * heading_error, -20.0f, 20.0f) - autopilot_inputs.roll_deg;

    autopilot_state.elevator_trim = clamp_value(autopilot_state.elevator_trim + 0.0002f * climb_error, -0.5f, 0.5f);
    autopilot_state.throttle_trim = clamp_value(autopilot_state.throttle_trim + 0.0001f * airspeed_error, 0.0f, 1.0f);
    autopilot_outputs.elevator = clamp_value(autopilot_state.elevator_trim + 0.05f * climb_error, -1.0f, 1.0f);
    autopilot_outputs.aileron = clamp_value(0.05f * roll_error, -1.0f, 1.0f);
    autopilot_outputs.throttle = clamp_value(autopilot_state.throttle_trim + 0.08f * airspeed_error, 0.0f, 1.0f);
}
