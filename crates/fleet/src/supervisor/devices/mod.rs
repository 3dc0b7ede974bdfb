//! Connects a host's sensors and actuators to their devices, and starts the process that serves simulated ones.

mod open_timeout;
mod recording;
mod spare;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::rc::Rc;

use anyhow::Context;
use gerrow_airframe::{
    AircraftPlacement, AirframeLink, DeviceKey, DeviceProcess, DeviceProcessConfig, DeviceUpdate, DiscreteDriverConfig,
    PeerHost, PhysicsSetup, SurfacesDriverConfig, UdpDiscreteDriver,
};
use gerrow_law::driver::{DriverFactory, EffectDeclaration, SensorDriver, SignalLayout, Slot};
use gerrow_law::{Law, LawDescription};
use gerrow_record::{CommandAction, Event, Process, Role};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::enter_frame_scheduling;
use gerrow_runtime::recorder::{Recorder, Ring};
use gerrow_runtime::{ActuatorDriver, SharedMemory, UpdateChannel};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;

use self::recording::RecordingDriver;
use super::launch::{Launch, Region};
use super::{SupervisorConfig, create_signal_flag};
use crate::{AddressBook, Fleet, ProcessId};

/// What the host's device process is given. It runs under the name `airframe`, for its first aircraft.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeviceLaunch {
    pub config: DeviceProcessConfig,
    /// By aircraft.
    pub links: BTreeMap<u32, Region>,
    has_user_drivers: bool,
}

/// A [`DeviceUpdate`] whose links are not yet mapped.
#[derive(Serialize, Deserialize)]
pub struct UpdateMessage {
    peers: BTreeMap<usize, PeerHost>,
    aircraft: BTreeMap<u32, Option<(AircraftPlacement, Region)>>,
}

/// How a sensor or an actuator reaches its device.
#[derive(Serialize, Deserialize)]
pub enum DriverLaunch {
    Sensor {
        index: usize,
        link: Region,
    },
    Surfaces {
        config: SurfacesDriverConfig,
        link: Region,
    },
    Discrete(DiscreteDriverConfig),
    /// From the program's [`DriverFactory`].
    User,
}

#[derive(Default)]
pub struct Drivers {
    pub sensor: Option<Rc<dyn SensorDriver>>,
    pub actuator: Option<ActuatorDriver>,
    /// The socket from which a simulated lane's driver sends, on the lane's background address.
    pub socket: Option<UdpSocket>,
}

impl DeviceLaunch {
    /// Returns the launch of a host without aircraft.
    pub fn new(config: &SupervisorConfig, addresses: &AddressBook) -> Self {
        let endpoint = addresses.get_device_endpoint(config.host_index);
        let own_peer = PeerHost { endpoint, key: DeviceKey::derive_from(&rand::random::<[u8; 32]>()) };
        let process_config = DeviceProcessConfig {
            seed: config.seed,
            fleet_id: config.keys.fleet_id.map(|id| id.0),
            external: config.external_airframe,
            host_index: config.host_index,
            peers: [(config.host_index, own_peer)].into(),
            aircraft: BTreeMap::new(),
        };
        Self { config: process_config, links: BTreeMap::new(), has_user_drivers: config.has_user_drivers }
    }

    /// Adds the aircraft, or replaces its placement by the current one.
    pub fn insert_aircraft(&mut self, config: &SupervisorConfig, addresses: &AddressBook, aircraft: u32, link: Region) {
        let (fleet, configuration) = (&addresses.fleet, addresses.fleet.get_configuration(aircraft));
        for host_index in fleet.list_onboard_hosts(aircraft) {
            if let Entry::Vacant(entry) = self.config.peers.entry(host_index)
                && let Some(secret) = config.keys.derive_host_key(fleet, aircraft, host_index)
            {
                entry.insert(PeerHost {
                    endpoint: addresses.get_device_endpoint(host_index),
                    key: DeviceKey::derive_from(&secret),
                });
            }
        }
        let get_host = |process| fleet.get_host(ProcessId { aircraft, process });
        let list_base_replicas = || {
            [&Process::CHANNELS, fleet.topology.get_lanes()].map(|group| group.iter().copied().map(get_host).collect())
        };
        let placement = AircraftPlacement {
            version: configuration.map_or(0, |configuration| configuration.version),
            topology: fleet.topology,
            airframe_host: get_host(Process::AIRFRAME),
            hosts: fleet.topology.iter_onboard().map(|process| (process, get_host(process))).collect(),
            replicas: configuration.map_or_else(list_base_replicas, |configuration| configuration.replicas.0.clone()),
            leaving_replicas: configuration.and_then(|configuration| Some(configuration.leaving_replicas.clone()?.0)),
            data_directory: config.get_data_directory(ProcessId { aircraft, process: Process::AIRFRAME }),
        };
        self.config.aircraft.insert(aircraft, placement);
        self.links.insert(aircraft, link);
    }

    pub fn remove_aircraft(&mut self, aircraft: u32) {
        self.config.aircraft.remove(&aircraft);
        self.links.remove(&aircraft);
    }

    pub fn create_update(&self, fleet: &Fleet, aircraft_numbers: &[u32]) -> UpdateMessage {
        let hosts = aircraft_numbers.iter().flat_map(|&aircraft| fleet.list_onboard_hosts(aircraft));
        let find_aircraft =
            |aircraft| self.config.aircraft.get(aircraft).cloned().zip(self.links.get(aircraft).cloned());
        UpdateMessage {
            peers: hosts
                .filter_map(|host_index| Some((host_index, self.config.peers.get(&host_index)?.clone())))
                .collect(),
            aircraft: aircraft_numbers.iter().map(|aircraft| (*aircraft, find_aircraft(aircraft))).collect(),
        }
    }

    /// Returns `None` for a process without a device.
    pub fn create_driver_launch(&self, id: ProcessId, addresses: &AddressBook) -> Option<DriverLaunch> {
        let ProcessId { aircraft, process } = id;
        if self.has_user_drivers {
            return Some(DriverLaunch::User);
        }
        let (config, link) = (&self.config, self.links.get(&aircraft)?.clone());
        // The bus of a lane shares this port, and that of a discrete actuator leaves it unused. An ephemeral one
        // could be that of a process which is not running.
        let local_address = addresses.get_endpoint(id, config.host_index).background;
        match process.get_role() {
            Role::Sensor(index) => Some(DriverLaunch::Sensor { index, link }),
            Role::Surfaces => {
                let (lane, device_address) = (process.get_lane()?, config.get_endpoint().prompt);
                Some(DriverLaunch::Surfaces {
                    config: SurfacesDriverConfig { lane, local_address, device_address },
                    link,
                })
            }
            Role::DiscreteActuator => {
                let device_host = &config.peers[&config.aircraft[&aircraft].airframe_host];
                Some(DriverLaunch::Discrete(DiscreteDriverConfig {
                    local_address,
                    device_address: device_host.endpoint.prompt,
                    key: device_host.key.derive_actuator_key(aircraft, process),
                }))
            }
            _ => None,
        }
    }

    /// Serves the devices until SIGTERM. Physics that can't fly the law is an [`IncompatiblePhysics`](gerrow_airframe::IncompatiblePhysics).
    pub fn run_process(
        &self,
        launch: &Launch,
        shared_file: File,
        (mut recorder, updates): (Recorder, UpdateChannel),
        law: &dyn Law,
    ) -> anyhow::Result<()> {
        let (config, is_stopping) = (&self.config, create_signal_flag(&[SIGTERM])?);
        for (&aircraft, _) in
            config.aircraft.iter().filter(|(_, placement)| placement.airframe_host == config.host_index)
        {
            recorder.record_event(aircraft, read_monotonic_ns(), &Event::Started { pid: std::process::id() });
        }
        let process = DeviceProcess::new(config, &PhysicsSetup::from_law(law), recorder, |aircraft| {
            open_link(&shared_file, &self.links[&aircraft])
        })?;
        enter_frame_scheduling(None, launch.priority);
        let open_links = |UpdateMessage { peers, aircraft }| {
            let mut update = DeviceUpdate { peers, aircraft: BTreeMap::new() };
            for (number, served) in aircraft {
                let opened =
                    served.map(|(placement, link)| open_link(&shared_file, &link).map(|link| (placement, link)));
                update.aircraft.insert(number, opened.transpose()?);
            }
            Ok(update)
        };
        process.serve_until(&is_stopping, || updates.take_update().map(open_links).transpose())
    }
}

impl Drivers {
    pub fn open_devices(
        launch: &Launch,
        shared_file: &File,
        law: &dyn Law,
        factory: Option<&dyn DriverFactory>,
    ) -> anyhow::Result<Self> {
        let mut drivers = Self::default();
        match &launch.driver {
            Some(DriverLaunch::Sensor { index, link }) => {
                let driver = open_link(shared_file, link)?.into_sensor_driver(
                    PhysicsSetup::from_law(law),
                    launch.seed,
                    launch.aircraft,
                    *index,
                );
                drivers.sensor = Some(Rc::new(driver));
            }
            Some(DriverLaunch::Surfaces { config, link }) => {
                let driver = open_link(shared_file, link)?.into_surfaces_driver(config.clone())?;
                drivers.socket = Some(driver.as_fd().try_clone_to_owned()?.into());
                drivers.actuator = Some(ActuatorDriver::Surfaces(Box::new(driver)));
            }
            Some(DriverLaunch::Discrete(config)) => {
                let driver = UdpDiscreteDriver::bind_socket(config.clone(), launch.aircraft, launch.process)?;
                drivers.actuator = Some(ActuatorDriver::Discrete(Box::new(driver)));
            }
            Some(DriverLaunch::User) => {
                let factory = factory.context("this program has no drivers of its own")?;
                let open_driver = || Self::open_user_devices(launch, shared_file, law.get_description(), factory);
                return open_timeout::call_with_timeout(launch.aircraft, launch.process, open_driver)?
                    .context("cannot open the driver");
            }
            None => {}
        }
        Ok(drivers)
    }

    fn open_user_devices(
        launch: &Launch,
        shared_file: &File,
        law: &LawDescription,
        factory: &dyn DriverFactory,
    ) -> anyhow::Result<Self> {
        let (aircraft, process, mut drivers) = (launch.aircraft, launch.process, Self::default());
        let slot = Slot::new(aircraft);
        match (process.get_role(), process.get_lane()) {
            (Role::Sensor(index), _) => {
                let signals = SignalLayout::from_fields(&law.sensor_fields)?;
                drivers.sensor = Some(factory.open_sensor(&slot, index, &signals)?.into());
            }
            (_, Some(lane)) => {
                let signals = SignalLayout::from_fields(&law.output_fields)?;
                drivers.actuator = Some(ActuatorDriver::Surfaces(factory.open_surfaces(&slot, lane, &signals)?));
            }
            (Role::DiscreteActuator, _) if list_effects(process).is_empty() => {
                drivers.actuator = Some(ActuatorDriver::Discrete(Box::new(spare::SpareDevice::new()?)));
            }
            (Role::DiscreteActuator, _) => {
                let recorder =
                    Recorder::new(Ring::new(SharedMemory::map_file(shared_file, launch.ring.clone())?), process);
                let driver = RecordingDriver::new(
                    factory.open_discrete(&slot, &process.to_string(), &list_effects(process))?,
                    aircraft,
                    recorder,
                );
                drivers.actuator = Some(ActuatorDriver::Discrete(Box::new(driver)));
            }
            _ => {}
        }
        Ok(drivers)
    }
}

fn list_effects(actuator: Process) -> Vec<EffectDeclaration> {
    let actions = CommandAction::iter_all().filter(|action| action.get_actuator() == actuator);
    actions.map(|action| EffectDeclaration { name: action.to_string(), arguments: SignalLayout::default() }).collect()
}

fn open_link(shared_file: &File, region: &Region) -> anyhow::Result<AirframeLink> {
    Ok(AirframeLink::new(SharedMemory::map_file(shared_file, region.clone())?))
}
