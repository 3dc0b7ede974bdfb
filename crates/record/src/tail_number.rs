//! The names by which users know aircraft. Stored commands and events have only an aircraft's number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};

const CHARACTER_COUNTS: RangeInclusive<usize> = 2..=16;
const HISTORY_FILE_NAME: &str = "tail-numbers.json";

#[derive(Debug, thiserror::Error)]
pub enum InvalidTailNumber {
    #[error(
        "{0:?} is no tail number; expected 2 to 16 ASCII letters, digits and inner hyphens with at least one letter, \
         other than \"all\""
    )]
    Syntax(String),
    #[error("{0:?} is neither an aircraft's number nor a tail number such as N412GF")]
    Name(String),
    #[error("aircraft {1} and {2} both have the tail number {0}")]
    Duplicate(TailNumber, u32, u32),
}

/// In upper case. It can't be taken for a number, a range of numbers or `all`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TailNumber(String);

impl TryFrom<String> for TailNumber {
    type Error = InvalidTailNumber;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_valid = CHARACTER_COUNTS.contains(&text.len())
            && text.split('-').all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_alphanumeric()))
            && text.bytes().any(|byte| byte.is_ascii_alphabetic())
            && !text.eq_ignore_ascii_case("all");
        if is_valid { Ok(Self(text.to_ascii_uppercase())) } else { Err(InvalidTailNumber::Syntax(text)) }
    }
}

impl FromStr for TailNumber {
    type Err = InvalidTailNumber;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim().to_owned().try_into()
    }
}

impl fmt::Display for TailNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An aircraft as a user names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected an aircraft's number, or a tail number such as \"N412GF\"")]
pub enum AircraftName {
    Number(u32),
    TailNumber(TailNumber),
}

impl FromStr for AircraftName {
    type Err = InvalidTailNumber;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.trim().parse().map(Self::Number).or_else(|_| text.parse().map(Self::TailNumber));
        name.map_err(|_| InvalidTailNumber::Name(text.into()))
    }
}

impl fmt::Display for AircraftName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::TailNumber(tail_number) => tail_number.fmt(formatter),
        }
    }
}

/// Each aircraft has at most one, and no two have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "BTreeMap<u32, TailNumber>", into = "BTreeMap<u32, TailNumber>")]
pub struct TailNumbers {
    by_aircraft: BTreeMap<u32, TailNumber>,
    aircraft_numbers: BTreeMap<TailNumber, u32>,
}

impl TryFrom<BTreeMap<u32, TailNumber>> for TailNumbers {
    type Error = InvalidTailNumber;

    fn try_from(by_aircraft: BTreeMap<u32, TailNumber>) -> Result<Self, Self::Error> {
        let mut aircraft_numbers = BTreeMap::new();
        for (&aircraft, tail_number) in &by_aircraft {
            if let Some(other) = aircraft_numbers.insert(tail_number.clone(), aircraft) {
                return Err(InvalidTailNumber::Duplicate(tail_number.clone(), other, aircraft));
            }
        }
        Ok(Self { by_aircraft, aircraft_numbers })
    }
}

impl From<TailNumbers> for BTreeMap<u32, TailNumber> {
    fn from(tail_numbers: TailNumbers) -> Self {
        tail_numbers.by_aircraft
    }
}

impl TailNumbers {
    pub fn is_empty(&self) -> bool {
        self.by_aircraft.is_empty()
    }

    pub fn get_tail_number(&self, aircraft: u32) -> Option<&TailNumber> {
        self.by_aircraft.get(&aircraft)
    }

    pub fn find_aircraft(&self, tail_number: &TailNumber) -> Option<u32> {
        self.aircraft_numbers.get(tail_number).copied()
    }

    /// Yields them in the order of the aircraft's numbers.
    pub fn iter_entries(&self) -> impl Iterator<Item = (u32, &TailNumber)> {
        self.by_aircraft.iter().map(|(&aircraft, tail_number)| (aircraft, tail_number))
    }

    pub fn select_below(&self, aircraft_count: u32) -> Self {
        self.select_entries(|aircraft, _| aircraft < aircraft_count)
    }

    /// Returns those that `other` gives to no other aircraft.
    pub fn select_undisputed(&self, other: &Self) -> Self {
        self.select_entries(|aircraft, name| other.find_aircraft(name).is_none_or(|holder| holder == aircraft))
    }

    fn select_entries(&self, is_selected: impl Fn(u32, &TailNumber) -> bool) -> Self {
        let mut by_aircraft = self.by_aircraft.clone();
        by_aircraft.retain(|&aircraft, tail_number| is_selected(aircraft, tail_number));
        by_aircraft.try_into().expect("a subset has no duplicates")
    }
}

/// Each pair of an aircraft and a tail number that it has or had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailNumberHistory(pub BTreeSet<(u32, TailNumber)>);

impl TailNumberHistory {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_entries(&mut self, tail_numbers: &TailNumbers) {
        self.0.extend(tail_numbers.by_aircraft.clone());
    }

    /// Replaces the file in a gateway's data directory atomically. It is not synced, since each start writes it again.
    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        let path = directory.join(HISTORY_FILE_NAME);
        fs::write(path.with_extension("tmp"), serde_json::to_vec(self)?)?;
        fs::rename(path.with_extension("tmp"), path)
    }

    pub fn read_file(directory: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(directory.join(HISTORY_FILE_NAME))?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_is_a_number_or_a_tail_number_in_upper_case() {
        for (text, expected) in [("7", "7"), (" n412gf", "\"N412GF\""), ("9v-ska", "\"9V-SKA\""), ("1e3", "\"1E3\"")] {
            let name: AircraftName = text.parse().unwrap();
            assert_eq!(serde_json::to_string(&name).unwrap(), expected);
            assert_eq!(serde_json::from_str::<AircraftName>(expected).unwrap(), name);
        }
        for text in ["", "N", "-1", "4-7", "All", "N1,N2", "-N1", "N--1", "N 1", "Ñ12", "4294967296", &"N".repeat(17)]
        {
            assert!(text.parse::<AircraftName>().is_err(), "{text:?}");
        }
    }
}
