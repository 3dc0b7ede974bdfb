//! Takes over the segments of a damaged journal.
//!
//! An intact segment stays as it is, and a damaged one is written again from its intact blocks. A replica then downloads its
//! leader's journal, which copies only the files that it lacks. A single gateway fetches the lost commands from the aircraft.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::Result;
use gerrow_runtime::files::{find_quarantine_path, ignore_absence};
use gerrow_runtime::print_warning;
use rusqlite::Connection;

use super::files::{FileKind, FileName, has_corrupt_inode, list_file_names, read_intact_pages, unlink_corrupt_files};
use super::index::add_merged_indexes;
use super::pins::{Heads, Pins};
use super::segment::{Contents, scan_blocks, write_segment};
use super::{Catalog, SegmentInfo, append_segment, find_directory, list_segments, replace_cached_catalog};
use crate::chains::{MissingMark, find_chain_row, insert_record};
use crate::transaction::{find_entry, find_unsealed_entry, store_entry};
use crate::{is_damage, read_unix_time_ms};

/// Returns the rows of the intact blocks.
fn read_intact_rows(directory: &Path, name: FileName) -> Result<Contents> {
    scan_blocks(&read_intact_pages(&name.get_path(directory))?)
}

/// Returns the segment that follows `earlier` with the intact rows of the file `name`.
fn rewrite_segment(directory: &Path, earlier: &[SegmentInfo], name: FileName) -> Result<SegmentInfo> {
    let (path, contents) = (name.get_path(directory), read_intact_rows(directory, name)?);
    let segment = write_segment(directory, earlier, &contents)?;
    if segment.file.name != name {
        let kept_path = find_quarantine_path(&path);
        let outcome = match ignore_absence(fs::rename(&path, &kept_path))? {
            Some(()) => format!("is damaged, and is kept as {}", kept_path.display()),
            None => "is missing".into(),
        };
        print_warning!("gateway: {} {outcome}. {} of its commands are intact.", path.display(), contents.entries.len());
    }
    Ok(segment)
}

/// For a journal whose catalog is lost. Files of an earlier journal may overlap with the others, and are left out.
fn recover_segments(directory: &Path) -> Result<Vec<SegmentInfo>> {
    let (mut candidates, mut segments) = (Vec::new(), Vec::<SegmentInfo>::new());
    for name in list_file_names(directory)?.into_iter().filter(|name| name.kind == FileKind::Segment) {
        let entries = read_intact_rows(directory, name)?.entries;
        candidates.extend(entries.first().map(|first| (first.event_id, std::cmp::Reverse(entries.len()), name)));
    }
    candidates.sort_by_key(|&(event_id, row_count, _)| (event_id, row_count));
    for (first_event_id, _, name) in candidates {
        if segments.last().is_none_or(|previous| *previous.event_ids.end() < first_event_id) {
            segments.push(rewrite_segment(directory, &segments, name)?);
        }
    }
    Ok(segments)
}

fn repair_segments(directory: &Path, listed: Vec<SegmentInfo>) -> Result<Vec<SegmentInfo>> {
    let mut segments = Vec::new();
    for mut segment in listed {
        match segment.file.open_file(directory).and_then(|file| file.verify_digest()) {
            Ok(()) => add_merged_indexes(directory, &segments, &mut segment)?,
            Err(error) if is_damage(&error) => segment = rewrite_segment(directory, &segments, segment.file.name)?,
            Err(error) => return Err(error),
        }
        segments.push(segment);
    }
    Ok(segments)
}

/// Lists the segments of `source` in `target`, which has the intact rows of its tables, and puts back any pinned row that
/// those lack. Returns the last sealed event ID, and each mark that a sealed record shows to be missing.
pub fn salvage_segments(source: &Connection, target: &Connection) -> Result<(u64, Vec<MissingMark>)> {
    let directory = find_directory(target)?;
    replace_cached_catalog(None);
    if let Some(kept_path) = unlink_corrupt_files(&directory, has_corrupt_inode)? {
        print_warning!("gateway: {} has a corrupt inode, and is kept as {}", directory.display(), kept_path.display());
    }
    let segments = match list_segments(source) {
        Ok(listed) => repair_segments(&directory, listed)?,
        Err(_) => recover_segments(&directory)?,
    };
    segments.iter().try_for_each(|segment| append_segment(target, segment))?;
    let catalog = Catalog::load(target)?;
    let (mut pins, mut heads, mut missing) = (Pins::new(read_unix_time_ms()), Heads::default(), Vec::new());
    // A record is sealed near its command, and nearly always after its parents, so few need a look-up.
    let (mut previous_ids, mut previous_marks) = (HashSet::new(), HashSet::new());
    for segment in &catalog.segments {
        let (entries, chain_rows) = catalog.read_rows(segment)?;
        entries.iter().for_each(|entry| pins.observe_entry(entry));
        let ids = HashSet::<_>::from_iter(entries.into_iter().map(|entry| (entry.aircraft, entry.record.spec.id)));
        let marks = HashSet::<_>::from_iter(chain_rows.iter().map(|row| (row.aircraft, row.record.compute_mark())));
        for row in &chain_rows {
            let (aircraft, actuator) = (row.aircraft, row.record.get_actuator());
            let key = row.record.get_spec().map(|spec| (aircraft, spec.id.clone()));
            match key.filter(|key| !ids.contains(key) && !previous_ids.contains(key)) {
                Some((_, id)) if find_entry(target, aircraft, &id)?.is_none() => {
                    missing.push((aircraft, actuator, row.record.compute_mark()))
                }
                _ => heads.observe_row(row),
            }
            for &parent in &row.record.parents {
                let is_near = marks.contains(&(aircraft, parent)) || previous_marks.contains(&(aircraft, parent));
                if !is_near && find_chain_row(target, aircraft, &[actuator], parent)?.is_none() {
                    missing.push((aircraft, actuator, parent));
                }
            }
        }
        (previous_ids, previous_marks) = (ids, marks);
    }
    for entry in pins.into_entries() {
        if find_unsealed_entry(target, entry.aircraft, &entry.record.spec.id)?.is_none() {
            store_entry(target, &catalog.find_entry(entry.aircraft, &entry.record.spec.id)?.unwrap_or(entry), false)?;
        }
    }
    heads.into_rows().try_for_each(|row| insert_record(target, &row))?;
    Ok((catalog.get_last_event_id(), missing))
}
