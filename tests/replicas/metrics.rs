//! The metrics of a replica that has not caught up.

use super::*;

#[test]
fn empty_replica_exports_no_command_counts_before_it_has_caught_up() {
    let mut group = Group::prepare_files(26);
    let url = group.get_url(0) + "/metrics";
    let fetch_metrics = || ureq::get(&url).call().ok()?.body_mut().read_to_string().ok();
    group.spawn_hosts([0]);
    let text = wait_until("the metrics", fetch_metrics);
    assert!(!text.contains("gerrow_commands_total"), "{text}");
    group.start_hosts(1..4);
    wait_until("the counts", || fetch_metrics().filter(|text| text.contains("gerrow_commands_total")));
}
