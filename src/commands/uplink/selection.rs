//! The aircraft that one `gerrow uplink` commands.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use gerrow_record::{AircraftName, TailNumber};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AircraftSelection {
    One(AircraftName),
    List(Vec<ListItem>),
    All,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListItem {
    Range(RangeInclusive<u32>),
    TailNumber(TailNumber),
}

impl AircraftSelection {
    fn list_items(&self) -> Vec<ListItem> {
        match self.clone() {
            Self::One(AircraftName::Number(aircraft)) => vec![ListItem::Range(aircraft..=aircraft)],
            Self::One(AircraftName::TailNumber(tail_number)) => vec![ListItem::TailNumber(tail_number)],
            Self::List(items) => items,
            Self::All => Vec::new(),
        }
    }

    /// Returns the aircraft that are selected by number, or else the first that is not in `served`.
    pub fn list_aircraft(&self, served: &BTreeSet<u32>) -> Result<BTreeSet<u32>, u32> {
        if *self == Self::All {
            return Ok(served.clone());
        }
        let get_range = |item| if let ListItem::Range(range) = item { Some(range) } else { None };
        let numbers = self.list_items().into_iter().filter_map(get_range).flatten();
        numbers.map(|aircraft| served.get(&aircraft).copied().ok_or(aircraft)).collect()
    }

    pub fn contains_number(&self, aircraft: u32) -> bool {
        let has_aircraft = |item: &ListItem| matches!(item, ListItem::Range(range) if range.contains(&aircraft));
        *self == Self::All || self.list_items().iter().any(has_aircraft)
    }

    pub fn list_tail_numbers(&self) -> Vec<AircraftName> {
        let get_name =
            |item| if let ListItem::TailNumber(text) = item { Some(AircraftName::TailNumber(text)) } else { None };
        self.list_items().into_iter().filter_map(get_name).collect()
    }
}

impl FromStr for AircraftSelection {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_number = |text: &str| text.trim().parse::<u32>().ok();
        let parse_range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(parse_number(first)?..=parse_number(last)?).filter(|range| !range.is_empty())
        };
        let parse_item =
            |text: &str| parse_range(text).map(ListItem::Range).or(text.parse().ok().map(ListItem::TailNumber));
        let selection = match text.trim().eq_ignore_ascii_case("all") {
            true => Some(Self::All),
            false => text.parse().ok().map(Self::One),
        };
        let selection = selection.or_else(|| text.split(',').map(parse_item).collect::<Option<_>>().map(Self::List));
        selection.ok_or(
            "expected an aircraft's number or tail number, a list with ascending ranges such as N412GF,4-7, or all",
        )
    }
}

impl fmt::Display for AircraftSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_item = |item: &ListItem| match item {
            ListItem::Range(range) if range.start() == range.end() => range.start().to_string(),
            ListItem::Range(range) => format!("{}-{}", range.start(), range.end()),
            ListItem::TailNumber(tail_number) => tail_number.to_string(),
        };
        match self {
            Self::One(aircraft) => aircraft.fmt(formatter),
            Self::List(items) => Vec::from_iter(items.iter().map(format_item)).join(",").fmt(formatter),
            Self::All => "all".fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_names_each_served_aircraft_once() {
        let list_aircraft = |text: &str| {
            text.parse::<AircraftSelection>().unwrap().list_aircraft(&(0..5).collect()).map(Vec::from_iter)
        };
        assert_eq!(list_aircraft("3, 1-3 ,0"), Ok(vec![0, 1, 2, 3]));
        assert_eq!(list_aircraft("ALL"), Ok(vec![0, 1, 2, 3, 4]));
        assert_eq!(list_aircraft("2-4294967295"), Err(5));
        for text in ["", "-1", "3-1", "1,,2", "1-2-3", "all,1", "4294967296"] {
            assert!(text.parse::<AircraftSelection>().is_err(), "{text:?}");
        }
    }
}
