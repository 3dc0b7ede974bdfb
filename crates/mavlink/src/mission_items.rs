//! Translates between a route's rows and mission items.
//!
//! A row is a `NAV_WAYPOINT`. A `DO_CHANGE_SPEED` gives the airspeed of the waypoints after it. A row's altitude is
//! above mean sea level.

#![expect(deprecated, reason = "clients still send the frames whose names end in `_INT`")]

use gerrow_law::definition::{ActionDefinition, ActionRole, ValueShape};
use gerrow_law::{Argument, Field, FieldList, SignalRole, TableContent};
use gerrow_record::CommandAction;
use mavlink::dialects::common::{MISSION_ITEM_INT_DATA as MissionItem, MavCmd, MavFrame, MavMissionResult};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::request::is_unset;

const UNITS_PER_DEGREE: f64 = 1e7;

/// The result for the client, and the text for its operator.
pub type MissionError = (MavMissionResult, String);

/// A row as a client gives it. Only the leader knows the settings that complete it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waypoint {
    /// The latitude and the longitude, in the units of an item.
    position: [i32; 2],
    altitude_m: Option<f32>,
    is_relative: bool,
    /// `None` stands for the default.
    airspeed: Option<f32>,
}

/// Returns the parameter with `role`.
pub fn find_parameter_number(
    find_setting: impl Fn(CommandAction) -> Option<Argument>,
    role: SignalRole,
) -> Option<f64> {
    let action = CommandAction::find_by_role(ActionRole::Parameters)?;
    let fields = &action.get_definition().fields;
    let mut numbers = fields.iter().zip(fields.decode_words(&find_setting(action)?));
    numbers.find(|(field, number)| field.role == Some(role) && !number.is_nan()).map(|(_, number)| number)
}

/// Returns whether an altitude in `frame` is above home and not above mean sea level, or `None` if it is neither.
fn check_relative_frame(frame: MavFrame) -> Option<bool> {
    match frame {
        MavFrame::MAV_FRAME_GLOBAL | MavFrame::MAV_FRAME_GLOBAL_INT => Some(false),
        MavFrame::MAV_FRAME_GLOBAL_RELATIVE_ALT | MavFrame::MAV_FRAME_GLOBAL_RELATIVE_ALT_INT => Some(true),
        _ => None,
    }
}

/// `action` sets the route.
#[derive(Clone, Copy)]
pub struct RouteLayout<'a> {
    pub action: &'a ActionDefinition,
    /// The airspeed of a row that needs one and has no `DO_CHANGE_SPEED` before it: the aircraft's setting, if it has one.
    pub default_airspeed: Option<f32>,
    /// The parameter with the role `Altitude`, to which an altitude can be relative.
    pub home_altitude_m: Option<f64>,
}

impl RouteLayout<'_> {
    pub fn new(action: CommandAction, find_setting: impl Fn(CommandAction) -> Option<Argument>) -> Self {
        let airspeed = CommandAction::find_by_role(ActionRole::Airspeed).and_then(&find_setting);
        Self {
            action: action.get_definition(),
            default_airspeed: airspeed.and_then(|value| value.get_scalar()),
            home_altitude_m: find_parameter_number(find_setting, SignalRole::Altitude),
        }
    }

    /// Each waypoint can have its own airspeed.
    pub fn get_max_item_count(&self) -> usize {
        if let ValueShape::Table { max_row_count } = self.action.shape { 2 * max_row_count } else { 0 }
    }

    fn find_field(&self, role: SignalRole) -> Option<&Field> {
        self.action.fields.iter().find(|field| field.role == Some(role))
    }

    /// Returns the altitude that is 0 in `frame`, if that is known.
    fn find_origin_m(&self, frame: MavFrame) -> Option<f64> {
        if check_relative_frame(frame)? { self.home_altitude_m } else { Some(0.0) }
    }

    fn get_initial_airspeed(&self) -> Option<f32> {
        self.default_airspeed
            .filter(|_| self.find_field(SignalRole::Airspeed).is_some_and(|field| field.group.is_none()))
    }

    /// Fails unless the aircraft would do all that `items` ask for. It reads no setting.
    pub fn parse_items(&self, items: &[MissionItem]) -> Result<Vec<Waypoint>, MissionError> {
        use MavMissionResult::*;
        let (mut waypoints, mut airspeed) = (Vec::new(), None);
        for (index, item) in items.iter().enumerate() {
            let require_condition = |condition: bool, result, problem: &str| match condition {
                true => Ok(()),
                false => Err((result, format!("item {index}: {problem}"))),
            };
            if item.command == MavCmd::MAV_CMD_DO_CHANGE_SPEED {
                let has_field = self.find_field(SignalRole::Airspeed).is_some();
                require_condition(has_field, MAV_MISSION_UNSUPPORTED, "a waypoint has no airspeed")?;
                require_condition(item.param1 == 0.0, MAV_MISSION_INVALID_PARAM1, "speed type must be 0 (airspeed)")?;
                require_condition(!item.param2.is_nan(), MAV_MISSION_INVALID_PARAM2, "the speed must be a number")?;
                airspeed = match item.param2 {
                    -1.0 => airspeed,
                    -2.0 => None,
                    value => Some(value),
                };
                continue;
            }
            let is_waypoint = item.command == MavCmd::MAV_CMD_NAV_WAYPOINT;
            require_condition(is_waypoint, MAV_MISSION_UNSUPPORTED, "expected NAV_WAYPOINT or DO_CHANGE_SPEED")?;
            let has_position =
                self.find_field(SignalRole::Latitude).and(self.find_field(SignalRole::Longitude)).is_some();
            require_condition(has_position, MAV_MISSION_UNSUPPORTED, "a waypoint has no latitude and longitude")?;
            let is_relative = check_relative_frame(item.frame);
            let problem = "expected an altitude above mean sea level, or above home";
            require_condition(is_relative.is_some(), MAV_MISSION_UNSUPPORTED_FRAME, problem)?;
            require_condition(is_unset(item.param1), MAV_MISSION_INVALID_PARAM1, "the hold time must be 0")?;
            require_condition(is_unset(item.param3), MAV_MISSION_INVALID_PARAM3, "the pass radius must be 0")?;
            waypoints.push(Waypoint {
                position: [item.x, item.y],
                altitude_m: Some(item.z).filter(|altitude_m| !altitude_m.is_nan()),
                is_relative: is_relative == Some(true),
                airspeed,
            });
        }
        Ok(waypoints)
    }

    /// The error is for the client's operator.
    pub fn create_table(&self, waypoints: &[Waypoint]) -> Result<TableContent, String> {
        let mut rows = Vec::new();
        for (index, waypoint) in waypoints.iter().enumerate() {
            let origin_m = if waypoint.is_relative { self.home_altitude_m } else { Some(0.0) };
            let origin_m = origin_m
                .ok_or_else(|| format!("row {index}: a relative altitude needs a parameter with the role Altitude"))?;
            let find_number = |field: &Field| match field.role? {
                SignalRole::Latitude => Some(f64::from(waypoint.position[0]) / UNITS_PER_DEGREE),
                SignalRole::Longitude => Some(f64::from(waypoint.position[1]) / UNITS_PER_DEGREE),
                SignalRole::Altitude => Some(origin_m + f64::from(waypoint.altitude_m?)),
                SignalRole::Airspeed => waypoint.airspeed.or(self.get_initial_airspeed()).map(f64::from),
                _ => None,
            };
            rows.push(Value::from_iter(self.action.fields.iter().map(|field| (&field.name, find_number(field)))));
        }
        let (_, table) = self.action.parse_request(&rows.into()).map_err(|error| error.to_string())?;
        Ok(table.unwrap_or_else(|| TableContent::new(Vec::new())))
    }

    /// The inverse of [`Self::parse_items`] and [`Self::create_table`]. The items have no target.
    pub fn format_items(&self, table: &TableContent, frame: MavFrame) -> Vec<MissionItem> {
        let (frame, origin_m) =
            self.find_origin_m(frame).map_or((MavFrame::MAV_FRAME_GLOBAL, 0.0), |origin_m| (frame, origin_m));
        let (mut items, mut airspeed) = (Vec::new(), self.get_initial_airspeed());
        for row in table.iter_rows(self.action) {
            let numbers = self.action.fields.decode_words(row);
            let find_number = |role| {
                let index = self.action.fields.iter().position(|field| field.role == Some(role))?;
                numbers.get(index).copied().filter(|number| !number.is_nan())
            };
            let own_airspeed = find_number(SignalRole::Airspeed).map(|number| number as f32);
            if std::mem::replace(&mut airspeed, own_airspeed) != own_airspeed {
                let (command, frame) = (MavCmd::MAV_CMD_DO_CHANGE_SPEED, MavFrame::MAV_FRAME_MISSION);
                items.push(MissionItem {
                    command,
                    frame,
                    param2: airspeed.unwrap_or(-2.0),
                    param3: -1.0,
                    ..<_>::default()
                });
            }
            let [x, y] = [SignalRole::Latitude, SignalRole::Longitude]
                .map(|role| find_number(role).map_or(i32::MAX, |degrees| (degrees * UNITS_PER_DEGREE).round() as i32));
            let z = (find_number(SignalRole::Altitude).unwrap_or(f64::NAN) - origin_m) as f32;
            items.push(MissionItem {
                command: MavCmd::MAV_CMD_NAV_WAYPOINT,
                frame,
                x,
                y,
                z,
                param4: f32::NAN,
                ..<_>::default()
            });
        }
        items.into_iter().zip(0..).map(|(item, seq)| MissionItem { seq, autocontinue: 1, ..item }).collect()
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::{Settings, Signals, Table};

    use super::*;

    #[derive(Signals)]
    struct Waypoint {
        #[signal(range = -90..=90, role = Latitude)]
        latitude: f64,
        #[signal(range = -180..=180, role = Longitude)]
        longitude: f64,
        #[signal(range = 0..=5000, role = Altitude)]
        altitude: f32,
        #[signal(range = 30..=90, role = Airspeed)]
        airspeed: f32,
    }

    #[derive(Settings)]
    struct Targets {
        route: Table<Waypoint, 3>,
    }

    const FRAME: MavFrame = MavFrame::MAV_FRAME_GLOBAL_RELATIVE_ALT;

    fn create_waypoint(x: i32) -> MissionItem {
        MissionItem {
            command: MavCmd::MAV_CMD_NAV_WAYPOINT,
            frame: FRAME,
            x,
            y: -1_799_999_999,
            z: 700.5,
            ..<_>::default()
        }
    }

    fn convert_items(layout: &RouteLayout, items: &[MissionItem]) -> Result<TableContent, String> {
        layout.create_table(&layout.parse_items(items).map_err(|(_, text)| text)?)
    }

    fn create_speed(param2: f32) -> MissionItem {
        MissionItem { command: MavCmd::MAV_CMD_DO_CHANGE_SPEED, param2, ..<_>::default() }
    }

    #[test]
    fn items_are_read_back_as_they_were_written() {
        let layout = RouteLayout {
            action: &Targets::list_actions()[0],
            default_airspeed: Some(60.0),
            home_altitude_m: Some(500.0),
        };
        let items =
            [create_waypoint(473_977_419), create_speed(45.0), create_waypoint(-1), create_waypoint(899_999_999)];
        let table = convert_items(&layout, &items).unwrap();
        let rows = layout.action.format_table(&table);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row["airspeed"].as_f64().unwrap())), [60.0, 45.0, 45.0]);
        assert_eq!([&rows[0]["latitude"], &rows[0]["altitude"]], [47.397_741_9, 1200.5]);
        let get_key = |item: &MissionItem| (item.command, item.x, item.y, item.z, item.param2);
        assert_eq!(
            Vec::from_iter(layout.format_items(&table, FRAME).iter().map(get_key)),
            items.each_ref().map(get_key)
        );
    }

    #[test]
    fn item_that_the_aircraft_would_not_fly_is_refused_with_its_cause() {
        let layout = RouteLayout { action: &Targets::list_actions()[0], default_airspeed: None, home_altitude_m: None };
        let (speed, waypoint) =
            (create_speed(50.0), MissionItem { frame: MavFrame::MAV_FRAME_GLOBAL, ..create_waypoint(0) });
        for (item, expected) in [
            (MissionItem { command: MavCmd::MAV_CMD_NAV_LAND, ..waypoint.clone() }, "item 1: expected NAV_WAYPOINT"),
            (
                MissionItem { frame: MavFrame::MAV_FRAME_GLOBAL_TERRAIN_ALT, ..waypoint.clone() },
                "item 1: expected an altitude",
            ),
            (create_waypoint(0), "row 0: a relative altitude needs a parameter"),
            (MissionItem { param1: 5.0, ..waypoint.clone() }, "item 1: the hold time"),
            (MissionItem { param1: 1.0, ..speed.clone() }, "item 1: speed type"),
            (MissionItem { z: 5001.0, ..waypoint.clone() }, "row 0: altitude 5001 of set-route is outside"),
            (MissionItem { z: f32::NAN, ..waypoint.clone() }, "needs a value for altitude"),
            (MissionItem { x: i32::MAX, ..waypoint.clone() }, "row 0: latitude"),
        ] {
            let text = convert_items(&layout, &[speed.clone(), item]).unwrap_err();
            assert!(text.contains(expected), "{text}");
        }
        assert!(
            convert_items(&layout, std::slice::from_ref(&waypoint)).unwrap_err().contains("needs a value for airspeed")
        );
        let items = [vec![speed], vec![waypoint; 4]].concat();
        assert!(convert_items(&layout, &items).unwrap_err().contains("4 rows; expected at most 3"));
    }
}
