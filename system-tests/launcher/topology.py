"""Describes a fleet's machines. Addresses and ports are constant, because each test has its own network namespace."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

# The test's own address, which every machine reaches during any partition.
TEST_ADDRESS = "10.88.0.1"
PHYSICS_ADDRESS = (TEST_ADDRESS, 5550)
HTTP_PORT = 8080
MAVLINK_BASE_PORT = 14600
MAVLINK_SIGNING_KEY = "5a" * 32


@dataclass(frozen=True, kw_only=True)
class Topology:
    aircraft_count: int = 1
    # 0 runs `gerrow up` on one machine.
    onboard_count: int = 0
    # Further machines, for gateways only. Without any, the gateways run on the first onboard machines.
    ground_count: int = 0
    # Select other machines than the first `onboard_count` and `ground_count`, as after a replacement.
    onboard_indexes: tuple[int, ...] = ()
    ground_indexes: tuple[int, ...] = ()
    # By address, the names that the fleet file has in place of addresses; see `names.write_host_names`.
    host_names: dict[str, str] = field(default_factory=dict)
    gateway_count: int = 1
    # 1 or 3, for each gateway.
    replica_count: int = 1
    # None is the product's default.
    lane_count: int | None = None
    has_airframe_host: bool = False
    # Each machine has a network namespace behind a router, not a loopback address. It implies tokens and signing.
    is_routed: bool = False
    # Each data directory is ext4 on a loop device of this size, which power cuts and disk faults need.
    disk_size_mib: int | None = None
    has_tokens: bool = False
    has_mavlink: bool = False
    has_mavlink_signing: bool = False
    # The airframes use a server at PHYSICS_ADDRESS, such as the fixture `physics`.
    has_external_physics: bool = False
    # The second byte of each address. Two fleets of one test need different values.
    subnet: int = 77
    # Further arguments of `up` or `host`, keys of the fleet file, and keys of each `[[gateway]]`.
    arguments: tuple[str, ...] = ()
    fleet_settings: dict[str, Any] = field(default_factory=dict)
    gateway_settings: dict[str, Any] = field(default_factory=dict)

    def list_addresses(self, first_index: int, indexes: Iterable[int]) -> list[str]:
        return [f"{10 if self.is_routed else 127}.{self.subnet}.{first_index + index}.2" for index in indexes]

    @property
    def onboard_addresses(self) -> list[str]:
        return self.list_addresses(1, self.onboard_indexes or range(max(1, self.onboard_count)))

    @property
    def ground_addresses(self) -> list[str]:
        return self.list_addresses(101, self.ground_indexes or range(self.ground_count))

    @property
    def airframe_addresses(self) -> list[str]:
        return self.list_addresses(201, range(self.has_airframe_host))

    @property
    def addresses(self) -> list[str]:
        return self.onboard_addresses + self.ground_addresses + self.airframe_addresses

    @property
    def replica_groups(self) -> list[list[str]]:
        """The addresses of each gateway's replicas."""
        addresses, size = self.ground_addresses + self.onboard_addresses, self.replica_count
        if self.gateway_count * size > len(addresses):
            raise ValueError(f"gateway_count {self.gateway_count} with replica_count {size} needs more machines")
        return [addresses[index * size : (index + 1) * size] for index in range(self.gateway_count)]

    def list_names(self, addresses: list[str]) -> list[str]:
        return [self.host_names.get(address, address) for address in addresses]

    def get_mavlink_settings(self) -> dict[str, Any]:
        settings: dict[str, Any] = {}
        if self.has_mavlink:
            settings["mavlink_base_port"] = MAVLINK_BASE_PORT
            if self.has_mavlink_signing or self.is_routed:
                settings["mavlink_signing_key_file"] = "mavlink.key"
        return settings

    def format_fleet_file(self) -> str:
        fleet: dict[str, Any] = {
            "version": 2,
            "aircraft": self.aircraft_count,
            "hosts": self.list_names(self.onboard_addresses),
            "gateway_hosts": self.list_names(self.ground_addresses) or None,
            "airframe_hosts": self.list_names(self.airframe_addresses) or None,
            "surface_lanes": self.lane_count,
        }
        tables = [fleet | self.fleet_settings]
        for group in self.replica_groups:
            gateway: dict[str, Any] = {"hosts": self.list_names(group), "port": HTTP_PORT}
            if len(group) == 1:
                gateway = {"host": self.list_names(group)[0], "listen": f"{group[0]}:{HTTP_PORT}"}
            tables.append(gateway | self.get_mavlink_settings() | self.gateway_settings)
        return "[[gateway]]\n".join(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items() if value is not None)
            for table in tables
        )

    def list_arguments(self, address: str, key_directory: str) -> list[str]:
        """Returns the arguments of a machine's supervisor. Paths are relative to the fleet's directory."""
        options: dict[str, Any]
        if self.onboard_count:
            [name] = self.list_names([address])
            command, options = ["host", "fleet.toml"], {"name": name, "key_file": f"{key_directory}/{name}.keys"}
        else:
            command, options = ["up"], self.get_mavlink_settings()
            options |= {"aircraft": self.aircraft_count, "surface_lanes": self.lane_count}
            options["listen"] = f"{address}:{HTTP_PORT}"
        options["data_directory"] = address
        options["airframe"] = "{}:{}".format(*PHYSICS_ADDRESS) if self.has_external_physics else None
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items() if value is not None]
        return [*command, *flags, *self.arguments]
