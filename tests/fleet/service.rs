//! A running `gerrow up` or `gerrow host`, seen as an operator sees it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::wait::wait_until;

pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gerrow"));
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Runs `gerrow`, asserts its exit code, and returns its standard output followed by its standard error.
pub fn run_gerrow(directory: &Path, arguments: &str, expected_code: i32) -> String {
    let Output { status, stdout, stderr } = create_command(directory, arguments).output().unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(expected_code), "gerrow {arguments}: {text}");
    text
}

/// Returns the exported events of the space-separated `records` whose `event` is `name`.
pub fn export_events(directory: &Path, records: &str, name: &str) -> Vec<Value> {
    let text = run_gerrow(directory, &format!("export {records}"), 0);
    let events = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    events.filter(|event| event["event"] == name).collect()
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns the fields of `/proc/PID/stat` after the name, which start with the state and the parent's pid.
pub fn read_process_fields(pid: u32) -> Option<Vec<String>> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(text.rsplit_once(") ")?.1.split(' ').map(str::to_owned).collect())
}

/// A zombie's other threads may still hold its sockets and locks, so this waits for them too.
pub fn wait_for_exit(pid: u32) {
    const THREAD_COUNT_FIELD_INDEX: usize = 17;
    let has_exited = |fields: Vec<String>| fields[0] == "Z" && fields[THREAD_COUNT_FIELD_INDEX] == "1";
    wait_until("a process to exit", || read_process_fields(pid).is_none_or(has_exited).then_some(()));
}

/// Dropping it kills the supervisor, and with it the fleet.
pub struct Service {
    pub supervisor: Child,
    pub log_path: PathBuf,
}

impl Service {
    pub fn start_process(directory: &Path, arguments: &str) -> Self {
        Self::start_command(directory, create_command(directory, arguments))
    }

    pub fn start_command(directory: &Path, mut command: Command) -> Self {
        let (log, log_path): (File, _) = tempfile::NamedTempFile::new_in(directory).unwrap().keep().unwrap();
        Self { supervisor: command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap(), log_path }
    }

    pub fn list_children(&self) -> Vec<u32> {
        let pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let parent_pid = self.supervisor.id().to_string();
        pids.filter(|&pid| read_process_fields(pid).is_some_and(|fields| fields[1] == parent_pid)).collect()
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    /// Waits for a complete line of output that contains `text`, and returns the rest of that line.
    pub fn wait_for_output(&self, text: &str) -> String {
        wait_until(&format!("the output {text:?}"), || {
            Some(self.read_output().split_once(text)?.1.split_once('\n')?.0.to_owned())
        })
    }

    /// Waits until `is_expected` holds for the JSON at `path`, and returns it.
    #[track_caller]
    pub fn wait_for_json(&self, path: &str, is_expected: impl Fn(&Value) -> bool) -> Value {
        let url = format!("http://{}{path}", self.wait_for_output("http://"));
        wait_until(&url, || ureq::get(&url).call().ok()?.body_mut().read_json().ok().filter(&is_expected))
    }

    /// Waits until `is_expected` holds for the status of aircraft 0, and returns it.
    #[track_caller]
    pub fn wait_for_aircraft(&self, is_expected: impl Fn(&Value) -> bool) -> Value {
        self.wait_for_json("/v1/aircraft", |fleet| is_expected(&fleet["aircraft"][0]))["aircraft"][0].take()
    }

    /// Waits until aircraft 0 flies with every process healthy and none at `old_pid`, and returns its status.
    #[track_caller]
    pub fn wait_until_healthy(&self, old_pid: Option<u32>) -> Value {
        self.wait_for_aircraft(|aircraft| {
            let is_healthy = |process: &Value| process["health"] == "healthy" && process["pid"] != json!(old_pid);
            aircraft["mode"] == "flying"
                && aircraft["accepts_commands"] == true
                && aircraft["processes"].as_array().unwrap().iter().all(is_healthy)
        })
    }

    /// Submits `release-cargo` to aircraft 0, and returns its final state.
    #[track_caller]
    pub fn release_cargo(&self, id: &str) -> Value {
        self.submit_command(json!({"id": id, "action": "release-cargo"}))
    }

    #[track_caller]
    pub fn set_heading(&self, id: &str) -> Value {
        self.submit_command(json!({"id": id, "action": "set-heading", "value": 10}))
    }

    #[track_caller]
    fn submit_command(&self, body: Value) -> Value {
        let id = body["id"].as_str().unwrap();
        let url = format!("http://{}/v1/aircraft/0/commands", self.wait_for_output("http://"));
        ureq::post(url).send_json(&body).unwrap();
        let is_final = |command: &Value| matches!(command["state"].as_str(), Some("executed" | "refused" | "lost"));
        self.wait_for_json(&format!("/v1/commands/{id}"), is_final)["state"].take()
    }

    pub fn stop_process(mut self) {
        send_signal(self.supervisor.id(), Signal::TERM);
        assert!(self.supervisor.wait().unwrap().success());
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.supervisor.kill().and_then(|()| self.supervisor.wait());
        if thread::panicking() {
            eprintln!("{}", fs::read_to_string(&self.log_path).unwrap_or_default());
        }
    }
}

/// Returns the pid of the process `name` in an aircraft's status; `active` names the active controller.
pub fn find_pid(aircraft: &Value, name: &str) -> u32 {
    let is_match = |process: &&Value| process["name"] == name || (name == "active" && process["active"] == true);
    aircraft["processes"].as_array().unwrap().iter().find(is_match).unwrap()["pid"].as_u64().unwrap() as u32
}
