//! Searches of the sealed history, and its replay. Each reads a bounded number of blocks.

use std::collections::BinaryHeap;
use std::ops::Range;

use anyhow::Result;
use gerrow_api::{HistoryQuery, get_state_name};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::files::truncate_hash;
use super::segment::{BLOCK_ROWS, read_block};
use crate::Entry;
use crate::history::MAX_EXAMINED_ROWS;

const FILTER_BYTES: usize = 512;
/// The lengths at which an ID's start is a term. A search uses the longest that it has.
const PREFIX_LENGTHS: [usize; 5] = [4, 8, 14, 20, 28];
const MAX_READ_BLOCKS: usize = MAX_EXAMINED_ROWS as usize / BLOCK_ROWS;
/// Reading a segment's summaries takes as long as this many blocks. A search for something rare covers a million commands.
const SUMMARIES_COST_BLOCKS: usize = 5;

/// The bits of a value that a search can ask for.
#[derive(Clone, Copy)]
struct Term([u16; 4]);

impl Term {
    fn new(column: &str, value: &[u8]) -> Self {
        let hash = blake3::Hasher::new().update(column.as_bytes()).update(&value.to_ascii_lowercase()).finalize();
        let bits = u64::from_le_bytes(truncate_hash(hash));
        Self([0, 16, 32, 48].map(|shift| (bits >> shift) as u16 % (FILTER_BYTES as u16 * 8)))
    }

    fn iter_prefixes(id: &str) -> impl Iterator<Item = Self> {
        PREFIX_LENGTHS.into_iter().filter_map(|length| Some(Self::new("id", id.as_bytes().get(..length)?)))
    }
}

/// Returns the terms of a row, or those that a query requires, except for the ID.
fn iter_terms(
    aircraft: Option<u32>,
    state: Option<&str>,
    action: Option<&str>,
    operator: Option<&str>,
) -> impl Iterator<Item = Term> + use<> {
    let aircraft = aircraft.map(|number| number.to_string());
    let columns = [("aircraft", aircraft.as_deref()), ("state", state), ("action", action), ("operator", operator)];
    columns.map(|(column, value)| Some(Term::new(column, value?.as_bytes()))).into_iter().flatten()
}

/// A Bloom filter of the terms of one block. It passes about 1% of the absent ones.
#[derive(Serialize, Deserialize)]
pub struct TermFilter(#[serde(with = "serde_bytes")] [u8; FILTER_BYTES]);

impl TermFilter {
    pub fn from_entries(entries: &[Entry]) -> Self {
        let mut bytes = [0; FILTER_BYTES];
        for Entry { aircraft, record, operator, .. } in entries {
            let (state, action) = (get_state_name(record.state), record.spec.action.get_name());
            let terms = iter_terms(Some(*aircraft), Some(state), Some(action), operator.as_deref());
            for bit in terms.chain(Term::iter_prefixes(record.spec.id.as_str())).flat_map(|term| term.0) {
                bytes[usize::from(bit / 8)] |= 1 << (bit % 8);
            }
        }
        Self(bytes)
    }

    fn may_contain(&self, term: &Term) -> bool {
        term.0.iter().all(|bit| self.0[usize::from(bit / 8)] >> (bit % 8) & 1 == 1)
    }
}

impl Catalog {
    /// Returns the rows that pass `is_match`, which must imply `query` and `prefix`, in any order, and the lowest key down to
    /// which it has covered `keys`. It stops once it has the newest `limit`.
    pub fn search_entries(
        &self,
        (query, prefix): (&HistoryQuery, Option<&str>),
        keys: Range<i64>,
        limit: usize,
        mut is_match: impl FnMut(&Entry) -> Result<bool>,
    ) -> Result<(Vec<Entry>, i64)> {
        let (state, action) = (query.state.map(get_state_name), query.action.map(|action| action.get_name()));
        let terms = iter_terms(query.aircraft, state, action, query.operator.as_deref().map(str::trim));
        let terms = Vec::from_iter(terms.chain(prefix.and_then(|prefix| Term::iter_prefixes(prefix).last())));
        let has_keys =
            |bounds: &std::ops::RangeInclusive<i64>| *bounds.start() < keys.end && *bounds.end() >= keys.start;
        // What is still to be read, by its highest key: a segment's summaries, or its block at an offset.
        let needs_leading_space = prefix.is_some_and(|prefix| prefix.starts_with(char::is_whitespace));
        let segments = self.segments.iter().enumerate().filter(|(_, segment)| {
            has_keys(&segment.order_keys) && (segment.has_leading_space || !needs_leading_space)
        });
        let mut unread =
            BinaryHeap::from_iter(segments.map(|(index, segment)| (*segment.order_keys.end(), index, None)));
        let (mut matches, mut cost_blocks) = (Vec::<Entry>::new(), 0);
        while let Some((max_key, index, offset)) = unread.pop() {
            let is_complete = || matches.iter().filter(|entry| entry.order.key > max_key).count() >= limit;
            if max_key + 1 < keys.end && (cost_blocks >= MAX_READ_BLOCKS || is_complete()) {
                return Ok((matches, max_key + 1));
            }
            let file = self.segments[index].file.open_file(&self.directory)?;
            if let Some(offset) = offset {
                for entry in read_block(&file, offset)?.into_commands() {
                    if keys.contains(&entry.order.key) && is_match(&entry)? {
                        matches.push(entry);
                    }
                }
                cost_blocks += 1;
                continue;
            }
            for summary in read_block(&file, self.segments[index].summaries_offset)?.into_summaries() {
                if has_keys(&summary.order_keys) && terms.iter().all(|term| summary.terms.may_contain(term)) {
                    unread.push((*summary.order_keys.end(), index, Some(summary.offset)));
                }
            }
            cost_blocks += SUMMARIES_COST_BLOCKS;
        }
        Ok((matches, keys.start))
    }

    pub fn has_key_below(&self, key: i64) -> bool {
        self.segments.iter().any(|segment| segment.command_count > 0 && *segment.order_keys.start() < key)
    }

    /// Returns the first `limit` rows after `event_id`, in the order of their event IDs.
    pub fn list_changes(&self, event_id: u64, limit: usize) -> Result<Vec<Entry>> {
        let first_index = self.segments.partition_point(|segment| *segment.event_ids.end() <= event_id);
        let mut entries = Vec::new();
        for segment in &self.segments[first_index..] {
            let file = segment.file.open_file(&self.directory)?;
            let summaries = read_block(&file, segment.summaries_offset)?.into_summaries();
            for summary in summaries.iter().filter(|summary| summary.last_event_id > event_id) {
                let block = read_block(&file, summary.offset)?.into_commands();
                entries.extend(block.into_iter().filter(|entry| entry.event_id > event_id));
                if entries.len() >= limit {
                    entries.truncate(limit);
                    return Ok(entries);
                }
            }
        }
        Ok(entries)
    }
}
