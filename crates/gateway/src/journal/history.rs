//! Searches of the command history, in a time that does not grow with the journal.
//!
//! Two conditions can each match half of the journal and together nothing, so no choice of indexes bounds a search.
//! A request therefore examines at most [`MAX_EXAMINED_ROWS`] rows, and returns a cursor where it stopped. It walks
//! the index whose rows reach furthest back within that budget, which is the most selective one. Any condition that
//! is rare by itself is thereby answered in one request.

use anyhow::Result;
use gerrow_record::CommandState;
use rusqlite::types::Value;
use rusqlite::{OptionalExtension, params_from_iter};

use super::checksum::decode_row;
use super::{CommandKeys, Entry, JournalView, get_state_name};
use crate::api::{Command, HistoryPage, HistoryQuery};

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

impl JournalView<'_> {
    /// Returns `text` without surrounding spaces, unless it has leading ones and is the start of an ID with them.
    fn select_prefix<'a>(&self, text: &'a str) -> Result<&'a str> {
        let prefix = text.trim_end();
        let sql = "SELECT 1 FROM commands INDEXED BY by_folded_id
                   WHERE id COLLATE NOCASE >= ?1 AND id COLLATE NOCASE < ?1 || x'FF'";
        let is_literal = prefix != text.trim() && self.connection.prepare_cached(sql)?.exists([prefix])?;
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
        // The other conditions read the table's columns, and only their own indexes show damage in those.
        let mut indexes = vec![index];
        let mut values = vec![Value::from(lowest), before.into()];
        for condition in conditions {
            values.push(condition.value);
            indexes.extend((condition.index != index).then_some(condition.index));
            filter += &format!(" AND {}", condition.sql.replace("?V", &format!("?{}", values.len())));
        }
        filter += " ORDER BY order_key DESC";
        let sql = format!("SELECT entry, order_key FROM commands INDEXED BY {index} WHERE {filter}");
        let mut statement = self.connection.prepare_cached(&sql)?;
        let mut rows = statement.query(params_from_iter(&values))?;
        let mut commands = Vec::new();
        while let Some(row) = rows.next()? {
            let command = Command::from(decode_row::<Entry>(row)?).mask_state(unconfirmed_ids);
            let time_ms = command.stages.first().map_or(0, |stage| stage.time_unix_us / 1000);
            if search.is_none_or(|prefix| has_prefix(command.id.as_str(), prefix))
                && query.state.is_none_or(|state| state == command.state)
                && query.since_ms.is_none_or(|since_ms| since_ms <= time_ms)
                && query.until_ms.is_none_or(|until_ms| time_ms <= until_ms)
            {
                commands.push(command);
            }
            if commands.len() == limit as usize {
                lowest = row.get(1)?;
                break;
            }
        }
        let has_next =
            self.connection.prepare_cached("SELECT 1 FROM commands WHERE order_key < ?")?.exists([lowest])?;
        values[0] = if has_next { lowest } else { i64::MIN }.into();
        self.verify_indexes("commands", &indexes, &filter, &values)?;
        Ok(HistoryPage { commands, next: has_next.then_some(lowest as u64), is_recovering: false })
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
