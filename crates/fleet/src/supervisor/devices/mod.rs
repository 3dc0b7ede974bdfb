//! Connects a host's sensors and actuators to their devices, and starts the process that serves simulated ones.

mod recording;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::rc::Rc;

use anyhow::Context;
use gerrow_airframe::{
    AircraftPlacement, AirframeLink, DeviceKey, DeviceProcess, DeviceProcessConfig, DiscreteDriverConfig, PeerHost,
    SurfacesDriverConfig, UdpDiscreteDriver,
};
use gerrow_law::LawDescription;
use gerrow_law::driver::{DriverFactory, SensorDriver};
use gerrow_record::{Event, Process, Role};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::enter_frame_scheduling;
use gerrow_runtime::recorder::{Recorder, Ring};
use gerrow_runtime::{ActuatorDriver, SharedMemory};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;

use self::recording::RecordingDriver;
use super::launch::{Launch, Region};
use super::{SupervisorConfig, create_signal_flag};
use crate::{AddressBook, ProcessId};

/// What the host's device process is given. It runs under the name `airframe`, for its first aircraft.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeviceLaunch {
    pub config: DeviceProcessConfig,
    /// By aircraft.
    pub links: BTreeMap<u32, Region>,
    has_user_drivers: bool,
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
}

impl DeviceLaunch {
    /// `allocate_link` returns the shared memory for one more aircraft.
    pub fn new(config: &SupervisorConfig, addresses: &AddressBook, mut allocate_link: impl FnMut() -> Region) -> Self {
        let (fleet, own_index, has_user_drivers) = (&config.fleet, config.host_index, config.has_user_drivers);
        let ids =
            fleet.iter_processes(own_index).filter(|id| id.process != Process::GATEWAY && !config.has_user_drivers);
        let aircraft_numbers: BTreeSet<_> = ids.map(|id| id.aircraft).collect();
        let create_placement = |&aircraft: &u32| {
            let get_host = |process| fleet.get_host(ProcessId { aircraft, process });
            let placement = AircraftPlacement {
                topology: fleet.topology,
                airframe_host: get_host(Process::AIRFRAME),
                hosts: fleet.topology.iter_onboard().map(|process| (process, get_host(process))).collect(),
                data_directory: config.get_data_directory(ProcessId { aircraft, process: Process::AIRFRAME }),
            };
            (aircraft, placement)
        };
        let create_peer = |host_index| {
            let secret = if host_index == own_index { rand::random() } else { config.keys.get_host_key(host_index)? };
            let endpoint = addresses.get_device_endpoint(host_index);
            Some((host_index, PeerHost { endpoint, key: DeviceKey::derive_from(&secret) }))
        };
        let config = DeviceProcessConfig {
            seed: config.seed,
            fleet_id: config.keys.fleet_id.map(|id| id.0),
            external: config.external_airframe,
            host_index: own_index,
            peers: (0..fleet.hosts.len()).filter_map(create_peer).collect(),
            aircraft: aircraft_numbers.iter().map(create_placement).collect(),
        };
        Self {
            config,
            links: aircraft_numbers.into_iter().map(|aircraft| (aircraft, allocate_link())).collect(),
            has_user_drivers,
        }
    }

    /// Returns `None` on a host without simulated devices.
    pub fn get_process_id(&self) -> Option<ProcessId> {
        self.links.keys().next().map(|&aircraft| ProcessId { aircraft, process: Process::AIRFRAME })
    }

    /// Returns `None` for a process without a device.
    pub fn create_driver_launch(&self, id: ProcessId, addresses: &AddressBook) -> Option<DriverLaunch> {
        let ProcessId { aircraft, process } = id;
        if self.has_user_drivers {
            return Some(DriverLaunch::User);
        }
        let (config, link) = (&self.config, self.links.get(&aircraft)?.clone());
        // The bus leaves this port of an actuator unused. An ephemeral one could be that of a process which is not running.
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

    /// Serves the devices until SIGTERM.
    pub fn run_process(
        &self,
        launch: &Launch,
        shared_file: File,
        mut recorder: Recorder,
        law: &LawDescription,
    ) -> anyhow::Result<()> {
        let (config, is_stopping) = (&self.config, create_signal_flag(&[SIGTERM])?);
        for (&aircraft, _) in
            config.aircraft.iter().filter(|(_, placement)| placement.airframe_host == config.host_index)
        {
            recorder.record_event(aircraft, read_monotonic_ns(), &Event::Started { pid: std::process::id() });
        }
        let process = DeviceProcess::new(config, law, recorder, move |aircraft| {
            open_link(&shared_file, &self.links[&aircraft], law)
        })?;
        enter_frame_scheduling(None, launch.priority);
        process.serve_until(&is_stopping);
        Ok(())
    }
}

impl Drivers {
    pub fn open_devices(
        launch: &Launch,
        shared_file: &File,
        law: &LawDescription,
        factory: Option<&dyn DriverFactory>,
    ) -> anyhow::Result<Self> {
        let mut drivers = Self::default();
        match &launch.driver {
            Some(DriverLaunch::Sensor { index, link }) => {
                let driver =
                    open_link(shared_file, link, law)?.into_sensor_driver(launch.seed, launch.aircraft, *index);
                drivers.sensor = Some(Rc::new(driver));
            }
            Some(DriverLaunch::Surfaces { config, link }) => {
                let driver = open_link(shared_file, link, law)?.into_surfaces_driver(config.clone())?;
                drivers.actuator = Some(ActuatorDriver::Surfaces(Box::new(driver)));
            }
            Some(DriverLaunch::Discrete(config)) => {
                let driver = UdpDiscreteDriver::bind_socket(config.clone(), launch.aircraft, launch.process)?;
                drivers.actuator = Some(ActuatorDriver::Discrete(Box::new(driver)));
            }
            Some(DriverLaunch::User) => {
                let factory = factory.context("this program has no drivers of its own")?;
                return Self::open_user_devices(launch, shared_file, factory).context("cannot open the driver");
            }
            None => {}
        }
        Ok(drivers)
    }

    fn open_user_devices(launch: &Launch, shared_file: &File, factory: &dyn DriverFactory) -> anyhow::Result<Self> {
        let (aircraft, process, mut drivers) = (launch.aircraft, launch.process, Self::default());
        match (process.get_role(), process.get_lane()) {
            (Role::Sensor(index), _) => drivers.sensor = Some(factory.open_sensor(aircraft, index)?.into()),
            (_, Some(lane)) => {
                drivers.actuator = Some(ActuatorDriver::Surfaces(factory.open_surfaces(aircraft, lane)?))
            }
            (Role::DiscreteActuator, _) => {
                let recorder =
                    Recorder::new(Ring::new(SharedMemory::map_file(shared_file, launch.ring.clone())?), process);
                let driver =
                    RecordingDriver::new(factory.open_discrete(aircraft, &process.to_string())?, aircraft, recorder);
                drivers.actuator = Some(ActuatorDriver::Discrete(Box::new(driver)));
            }
            _ => {}
        }
        Ok(drivers)
    }
}

fn open_link(shared_file: &File, region: &Region, law: &LawDescription) -> anyhow::Result<AirframeLink> {
    Ok(AirframeLink::new(SharedMemory::map_file(shared_file, region.clone())?, law)?)
}
