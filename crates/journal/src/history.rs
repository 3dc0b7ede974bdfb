//! Searches of the command history, in a time that does not grow with the journal.
//!
//! Two conditions can each match half of the journal and together nothing, so no choice of indexes bounds a search.
//! A request therefore examines at most [`MAX_EXAMINED_ROWS`] rows, and returns a cursor where it stopped. It walks
//! the index whose rows reach furthest back within that budget, which is the most selective one. Any condition that
//! is rare by itself is thereby answered in one request, as far as the tables reach. The segments have a budget of their own.

use anyhow::Result;
use gerrow_api::{Command, HistoryPage, HistoryQuery};
use gerrow_record::CommandState;
use rusqlite::types::Value;
use rusqlite::{OptionalExtension, params_from_iter};

use super::checksum::decode_row;
use super::segments::Catalog;
use super::transaction::find_unsealed_entry;
use super::{CommandKeys, Entry, JournalView, get_state_name};

pub(super) const MAX_EXAMINED_ROWS: i64 = 10_000;

/// One condition and the index that serves it. `?V` in `sql` stands for `value`.
struct Condition {
    index: &'static str,
    sql: &'static str,
    value: Value,
}

const OPEN_STATES_SQL: &str = "state IN (?V, 'queued', 'sent', 'bound')";
const ANY_ROW: Condition = Condition { index: "by_order", sql: "?V ISNULL", value: Value::Null };

fn list_conditions(query: &HistoryQuery, search: Option<&str>) -> Vec<Condition> {
    let convert_text = |text: &str| Value::from(text.to_owned());
    // SQLite's NOCASE stops at a NUL, so the caller compares the rest.
    let prefix = search.and_then(|text| text.split('\0').next()).filter(|prefix| !prefix.is_empty());
    let candidates = [
        // No UTF-8 text contains the byte FF.
        ("by_folded_id", "id COLLATE NOCASE >= ?V AND id COLLATE NOCASE < ?V || x'FF'", prefix.map(convert_text)),
        ("by_aircraft", "aircraft = ?V", query.aircraft.map(Value::from)),
        ("by_state", "state = ?V", query.state.map(get_state_name).map(convert_text)),
        ("by_action", "action = ?V", query.action.map(|action| convert_text(action.get_name()))),
        ("by_operator", "operator COLLATE NOCASE = ?V", query.operator.as_deref().map(str::trim).map(convert_text)),
    ];
    candidates.into_iter().filter_map(|(index, sql, value)| Some(Condition { index, sql, value: value? })).collect()
}

fn has_prefix(id: &str, prefix: &str) -> bool {
    id.as_bytes().get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
}

/// The tables' indexes have checked some of these conditions, and a segment's filters none for certain.
fn is_match(command: &Command, query: &HistoryQuery, prefix: Option<&str>) -> bool {
    let time_ms = command.stages.first().map_or(0, |stage| stage.time_unix_us / 1000);
    let has_operator = |name: &str| command.operator.as_ref().is_some_and(|own| own.eq_ignore_ascii_case(name.trim()));
    prefix.is_none_or(|prefix| has_prefix(command.id.as_str(), prefix))
        && query.aircraft.is_none_or(|aircraft| aircraft == command.aircraft)
        && query.action.is_none_or(|action| action == command.action)
        && query.operator.as_deref().is_none_or(has_operator)
        && query.state.is_none_or(|state| state == command.state)
        && query.since_ms.is_none_or(|since_ms| since_ms <= time_ms)
        && query.until_ms.is_none_or(|until_ms| time_ms <= until_ms)
}

/// The matches with their keys, newest first, and the lowest key that the search has covered.
type Matches = (Vec<(i64, Command)>, i64);

impl JournalView<'_> {
    /// Returns `text` without surrounding spaces, unless it has leading ones and is the start of an ID with them.
    fn select_prefix<'a>(&self, text: &'a str) -> Result<&'a str> {
        let prefix = text.trim_end();
        let sql = "SELECT 1 FROM commands INDEXED BY by_folded_id
                   WHERE id COLLATE NOCASE >= ?1 AND id COLLATE NOCASE < ?1 || x'FF'";
        // A search that ends at its budget has not shown that no such ID is sealed.
        let may_be_sealed = || {
            let is_match = |entry: &Entry| Ok(has_prefix(entry.record.spec.id.as_str(), prefix));
            let query = (&HistoryQuery::default(), Some(prefix));
            let (matches, lowest) = Catalog::load(&self.connection)?.search_entries(query, 0..i64::MAX, 1, is_match)?;
            anyhow::Ok(!matches.is_empty() || lowest > 0)
        };
        let is_literal =
            prefix != text.trim() && (self.connection.prepare_cached(sql)?.exists([prefix])? || may_be_sealed()?);
        Ok(if is_literal { prefix } else { text.trim() })
    }

    /// Returns up to `limit` matching commands, newest first.
    pub fn search_history(&self, query: &HistoryQuery, limit: u32) -> Result<HistoryPage> {
        self.search_masked_history(query, limit, &CommandKeys::new())
    }

    /// As [`Self::search_history`], with the state `unknown` for the open rows of `unconfirmed_ids`.
    pub fn search_masked_history(
        &self,
        query: &HistoryQuery,
        limit: u32,
        unconfirmed_ids: &CommandKeys,
    ) -> Result<HistoryPage> {
        let before = query.before.map_or(i64::MAX, |before| i64::try_from(before).unwrap_or(i64::MAX));
        let search = query.search.as_deref().map(|text| self.select_prefix(text)).transpose()?;
        let (mut matches, lowest) = self.search_table((query, search), before, limit, unconfirmed_ids)?;
        let is_sealed_match = |entry: &Entry| {
            Ok(is_match(&entry.clone().into(), query, search)
                && find_unsealed_entry(&self.connection, entry.aircraft, &entry.record.spec.id)?.is_none())
        };
        let (catalog, limit) = (Catalog::load(&self.connection)?, limit as usize);
        let (sealed, mut lowest) = catalog.search_entries((query, search), lowest..before, limit, is_sealed_match)?;
        matches.extend(sealed.into_iter().map(|entry| (entry.order.key, entry.into())));
        matches.sort_by_key(|(key, command)| std::cmp::Reverse((*key, command.event_id)));
        matches.dedup_by(|older, newer| (&older.1.id, older.1.aircraft) == (&newer.1.id, newer.1.aircraft));
        // A fetched command can have the key of a sealed one, and no cursor lies between those.
        lowest = matches.get(limit.saturating_sub(1)).map_or(lowest, |&(key, _)| key.max(lowest));
        let has_next = catalog.has_key_below(lowest)
            || self.connection.prepare_cached("SELECT 1 FROM commands WHERE order_key < ?")?.exists([lowest])?;
        Ok(HistoryPage {
            incomplete_aircraft: Vec::new(),
            commands: matches.into_iter().filter(|&(key, _)| key >= lowest).map(|(_, command)| command).collect(),
            next: has_next.then_some(lowest as u64),
            is_recovering: false,
        })
    }

    /// As [`Self::search_history`] without the segments. Of the sealed commands, it finds only the pinned ones.
    pub fn search_unsealed_history(&self, query: &HistoryQuery, limit: u32) -> Result<Vec<Command>> {
        let (matches, _) = self.search_table((query, None), i64::MAX, limit, &CommandKeys::new())?;
        Ok(matches.into_iter().map(|(_, command)| command).collect())
    }

    fn search_table(
        &self,
        (query, search): (&HistoryQuery, Option<&str>),
        before: i64,
        limit: u32,
        unconfirmed_ids: &CommandKeys,
    ) -> Result<Matches> {
        let mut conditions = list_conditions(query, search);
        if query.state == Some(CommandState::Unknown) && !unconfirmed_ids.is_empty() {
            conditions
                .iter_mut()
                .filter(|condition| condition.index == "by_state")
                .for_each(|condition| condition.sql = OPEN_STATES_SQL);
        }

        // The request examines the keys from `lowest` to `before`.
        let (mut lowest, mut index) = (before, ANY_ROW.index);
        for condition in conditions.iter().chain(&[ANY_ROW]) {
            if let Some(reach) = self.measure_reach(condition, before)?.filter(|&reach| reach < lowest) {
                (lowest, index) = (reach, condition.index);
            }
        }

        let mut filter = String::from("order_key >= ?1 AND order_key < ?2");
        let mut values = vec![Value::from(lowest), before.into()];
        for condition in conditions {
            values.push(condition.value);
            filter += &format!(" AND {}", condition.sql.replace("?V", &format!("?{}", values.len())));
        }
        filter += " ORDER BY order_key DESC";
        let sql = format!("SELECT entry, order_key FROM commands INDEXED BY {index} WHERE {filter}");
        let mut statement = self.connection.prepare_cached(&sql)?;
        let mut rows = statement.query(params_from_iter(&values))?;
        let mut commands = Vec::new();
        while let Some(row) = rows.next()? {
            let command = Command::from(decode_row::<Entry>(row)?).mask_state(unconfirmed_ids);
            if is_match(&command, query, search) {
                commands.push((row.get(1)?, command));
            }
            if commands.len() == limit as usize {
                lowest = row.get(1)?;
                break;
            }
        }
        Ok((commands, lowest))
    }

    /// Returns the lowest key that the budget reaches on the condition's index: 0 if it covers every match, and
    /// `None` if the index can't be used.
    fn measure_reach(&self, condition: &Condition, before: i64) -> Result<Option<i64>> {
        // A range of IDs or states is not in the order of keys, so it helps only if the budget covers all matches.
        let is_ordered = condition.index != "by_folded_id" && condition.sql != OPEN_STATES_SQL;
        let sql = format!(
            "SELECT order_key FROM commands INDEXED BY {} WHERE {} {} LIMIT 1 OFFSET {MAX_EXAMINED_ROWS}",
            condition.index,
            condition.sql.replace("?V", "?1"),
            if is_ordered { "AND order_key < ?2 ORDER BY order_key DESC" } else { "AND ?2 NOTNULL" },
        );
        let mut statement = self.connection.prepare_cached(&sql)?;
        Ok(match statement.query_one((&condition.value, before), |row| row.get::<_, i64>(0)).optional()? {
            None => Some(0),
            Some(key) => is_ordered.then_some(key + 1),
        })
    }
}
