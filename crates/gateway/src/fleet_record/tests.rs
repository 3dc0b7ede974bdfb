use std::ops::Range;

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;
use crate::operators::{Operator, OperatorEntry, Rights};

const AIRCRAFT_COUNT: u32 = 6;

/// Each operator's token is its name.
fn create_list(names: &[&str], rights: Rights, aircraft: Option<Range<u32>>) -> OperatorList {
    let create_entry = |name: &&str| OperatorEntry {
        aircraft: aircraft.clone(),
        ..OperatorEntry::new(Operator { name: name.to_string(), rights }, name)
    };
    OperatorList { entries: names.iter().map(create_entry).collect(), ..OperatorList::default() }
}

fn add_operator(record: &mut FleetRecord, name: &str) {
    let mut operators = record.operators.clone();
    operators.import_list(&create_list(&[name], Rights::Hazardous, None)).unwrap();
    *record = record.replace_operators(operators);
}

fn revoke_operator(record: &mut FleetRecord, name: &str) {
    let mut operators = record.operators.clone();
    operators.revoke_operator(name).unwrap();
    *record = record.replace_operators(operators);
}

/// Returns whether gateway `index` confirms the first gateway's digest.
fn exchange_records(records: &mut [FleetRecord], index: usize) -> bool {
    records[0] = records[0].reconcile_copy(index, &records[index], AIRCRAFT_COUNT);
    assert_eq!(records[0].reconcile_copy(index, &records[index], AIRCRAFT_COUNT), records[0], "a repetition");
    if records[0].is_successor_of(&records[index]) {
        records[index] = records[0].clone();
    }
    records[0].compute_digest() == records[index].compute_digest()
}

fn list_names(record: &FleetRecord) -> Vec<&str> {
    record.operators.entries.iter().map(|entry| entry.operator.name.as_str()).collect()
}

#[test]
fn restored_first_gateway_takes_no_copy_and_outranks_each_after_its_next_change() {
    let mut records = vec![FleetRecord::default(); 2];
    for expected_epoch in 1..4 {
        for name in ["a", "b", "c"] {
            add_operator(&mut records[0], name);
        }
        assert!(exchange_records(&mut records, 1));
        assert_eq!(records[1].gateway_epoch, expected_epoch);
        records[0] = FleetRecord::default();
        assert!(!exchange_records(&mut records, 1));
        assert!(list_names(&records[0]).is_empty() && list_names(&records[1]).contains(&"a"));
        add_operator(&mut records[0], "new");
        assert!(exchange_records(&mut records, 1));
        assert_eq!(list_names(&records[1]), ["new"]);
    }
}

#[test]
fn stale_first_gateway_continues_from_the_copy_and_keeps_its_own_revocations() {
    let mut records = vec![FleetRecord::default(); 2];
    ["a", "b"].iter().for_each(|name| add_operator(&mut records[0], name));
    assert!(exchange_records(&mut records, 1));
    let stale = records[0].clone();
    revoke_operator(&mut records[0], "a");
    add_operator(&mut records[0], "c");
    assert!(exchange_records(&mut records, 1));
    records[0] = stale;
    revoke_operator(&mut records[0], "b");
    assert!(exchange_records(&mut records, 1));
    assert_eq!(list_names(&records[0]), ["c"]);
}

#[test]
fn upgrade_gives_nobody_an_aircraft_or_rights_that_its_gateways_did_not_grant() {
    let mut lists = [
        create_list(&["everywhere", "first", "former", "mixed"], Rights::Hazardous, Some(0..2)),
        create_list(&["everywhere"], Rights::Hazardous, Some(2..4)),
        create_list(&["everywhere"], Rights::Hazardous, Some(4..6)),
    ];
    lists[1].entries.extend(create_list(&["mixed"], Rights::View, Some(2..4)).entries);
    lists[2].revoked.insert(TokenHash::hash_token("former"));
    let mut records = lists.map(|operators| FleetRecord { operators, ..FleetRecord::default() });
    records[0] = FleetRecord::default().replace_operators(records[0].operators.clone());
    assert!([2, 1, 2].into_iter().all(|index| exchange_records(&mut records, index)));
    let grants = records[2].operators.entries.iter().map(|entry| (entry.operator.rights, entry.aircraft.clone()));
    assert_eq!(list_names(&records[2]), ["everywhere", "first", "mixed", "mixed"]);
    assert_eq!(
        Vec::from_iter(grants),
        [
            (Rights::Hazardous, None),
            (Rights::Hazardous, Some(0..2)),
            (Rights::View, Some(2..4)),
            (Rights::Hazardous, Some(0..2))
        ]
    );
}

/// Any gateway may get a stale or empty journal, except one copy that has confirmed the revocations.
#[test]
fn gateways_converge_and_no_confirmed_revocation_is_lost() {
    let mut revocation_count = 0;
    for seed in 0..500 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut records, mut revoked_names) = (vec![FleetRecord::default(); 3], Vec::new());
        let mut snapshots = vec![records.clone()];
        for step in 0..40 {
            match (random.random_range(0..6), list_names(&records[0]).choose(&mut random).map(|name| name.to_string()))
            {
                (0, Some(name)) => {
                    revoke_operator(&mut records[0], &name);
                    revoked_names.extend((random.random() && exchange_records(&mut records, 2)).then_some(name));
                }
                (1 | 2, _) => _ = exchange_records(&mut records, random.random_range(1..3)),
                (3, _) => {
                    let index = random.random_range(0..2);
                    records[index] = snapshots.choose(&mut random).unwrap()[index].clone();
                }
                _ => add_operator(&mut records[0], &format!("operator-{step}")),
            }
            assert!(revoked_names.iter().all(|name| !list_names(&records[2]).contains(&&**name)), "seed {seed}");
            snapshots.push(records.clone());
        }
        add_operator(&mut records[0], "last");
        assert!([1, 2, 1, 2].into_iter().all(|index| exchange_records(&mut records, index)), "seed {seed}");
        assert!(records.iter().all(|record| *record == records[0]), "seed {seed}");
        assert!(revoked_names.iter().all(|name| !list_names(&records[0]).contains(&&**name)), "seed {seed}");
        revocation_count += revoked_names.len();
    }
    assert!(revocation_count > 500);
}
