//! A fleet file as the target of `gerrow plan` and `gerrow apply`.

use std::collections::BTreeMap;

use gerrow_api::changes::{DesiredFleet, DesiredHost, HostRole};

use crate::{ApiAddress, Fleet, GatewaySettings};

impl Fleet {
    pub fn describe_desired_fleet(&self) -> DesiredFleet {
        let describe_host =
            |(index, name): (usize, &String)| DesiredHost { name: name.clone(), role: self.get_role(index) };
        let list_names =
            |gateway: &GatewaySettings| gateway.host_indexes.iter().map(|&index| self.hosts[index].clone()).collect();
        DesiredFleet {
            aircraft_count: self.aircraft_count,
            retired_aircraft: self.retired_aircraft.iter().copied().collect(),
            may_retire_in_flight: false,
            tail_numbers: self.tail_numbers.clone(),
            hosts: self.hosts.iter().enumerate().map(describe_host).collect(),
            gateways: self.gateways.iter().map(list_names).collect(),
            fixed_settings: self.list_fixed_settings(),
        }
    }

    pub(crate) fn get_role(&self, host_index: usize) -> HostRole {
        match host_index < self.onboard_host_count {
            true => HostRole::Onboard,
            false if self.airframe_host_indexes.contains(&host_index) => HostRole::Airframe,
            false => HostRole::Gateway,
        }
    }

    /// Returns the keys that no change in flight alters. Paths are left out, since they depend on the file's directory.
    pub(crate) fn list_fixed_settings(&self) -> BTreeMap<String, String> {
        let mut settings = BTreeMap::from([
            ("surface_lanes".into(), self.topology.get_lanes().len().to_string()),
            ("automatic_moves".into(), self.has_automatic_moves.to_string()),
            ("placement".into(), toml::Value::try_from(self.placement).expect("it is a name").to_string()),
            ("base_port".into(), self.base_port.to_string()),
            ("require_tokens".into(), self.gateways[0].requires_tokens.to_string()),
            ("ground_interfaces".into(), format!("{:?}", self.ground_interfaces)),
        ]);
        let tuning = toml::Table::try_from(self.tuning).expect("the tuning is a table of numbers");
        settings.extend(tuning.iter().map(|(key, value)| (format!("tuning.{key}"), value.to_string())));
        for (index, gateway) in self.gateways.iter().enumerate().take(self.live.gateway_count.unwrap_or(usize::MAX)) {
            let api_address = match gateway.api_address {
                ApiAddress::Fixed(address) => address.to_string(),
                ApiAddress::HostPort(port) => format!("port {port}"),
                ApiAddress::LoopbackPort(port) => format!("port {port} on loopback"),
            };
            let mavlink_port = gateway.mavlink_base_port.map_or("absent".into(), |port| port.to_string());
            let signing_key = if gateway.mavlink_signing_key_file.is_some() { "given" } else { "absent" };
            let values = [
                ("listen", api_address),
                ("mavlink_base_port", mavlink_port),
                ("mavlink_signing_key_file", signing_key.into()),
                ("mavlink_unsigned_setpoints", gateway.mavlink_unsigned_setpoints.to_string()),
            ];
            settings.extend(values.map(|(key, value)| (format!("`{key}` of gateway {index}"), value)));
        }
        settings
    }
}
