//! An action's value as JSON: the one form of the API, the command line, scenarios, exports and physics.

use serde_json::Value;

use super::{ActionDefinition, Argument, InvalidArgument, ValueShape};
use crate::{Digest, Field, FieldList, TableContent, Values};

impl ActionDefinition {
    /// Returns a table as its digest: null if it is empty, and after `lost:` if the aircraft has lost its rows.
    pub fn format_argument(&self, argument: &Argument) -> Value {
        match (self.shape, argument.get_digest()) {
            (ValueShape::None, _) | (ValueShape::Table { .. }, None | Some(TableContent::EMPTY_DIGEST)) => Value::Null,
            (ValueShape::Table { .. }, Some(digest)) if TableContent::is_lost(&digest) => {
                format!("lost:{digest}").into()
            }
            (ValueShape::Table { .. }, Some(digest)) => digest.to_string().into(),
            (ValueShape::Single, _) => self.iter_members(argument).next().map_or(Value::Null, |(_, value)| value),
            (ValueShape::Struct, _) => self.format_row(argument),
        }
    }

    /// The inverse of [`Self::parse_request`].
    pub fn format_request(&self, argument: &Argument, table: Option<&TableContent>) -> Value {
        match self.is_table() {
            true => table.map(|table| self.format_table(table)).unwrap_or_default().into(),
            false => self.format_argument(argument),
        }
    }

    /// Returns an object with a key for each field.
    pub fn format_row(&self, words: &[f32]) -> Value {
        self.iter_members(words).collect()
    }

    pub fn format_table(&self, table: &TableContent) -> Vec<Value> {
        table.iter_rows(self).map(|row| self.format_row(row)).collect()
    }

    /// Returns a bound on the length of a table's rows as indented JSON, and 0 for any other value.
    pub fn count_table_bytes(&self) -> usize {
        let ValueShape::Table { max_row_count } = self.shape else { return 0 };
        let count_bytes =
            |field: &Field| field.name.len() + field.variants.iter().map(String::len).max().unwrap_or(0) + 48;
        max_row_count * (24 + self.fields.iter().map(count_bytes).sum::<usize>())
    }

    pub fn iter_members(&self, words: &[f32]) -> impl Iterator<Item = (&str, Value)> {
        let numbers = self.fields.iter().zip(self.fields.decode_words(words));
        numbers.map(|(field, number)| (field.name.as_str(), field.convert_to_json(number)))
    }

    /// The inverse of [`Self::format_argument`]. It checks no range, since an earlier declaration may have had a wider one.
    pub fn parse_argument(&self, value: &Value) -> Result<Argument, InvalidArgument> {
        match (self.shape, value) {
            (ValueShape::None, Value::Null) => Ok(Argument::default()),
            (ValueShape::None, _) => Err(InvalidArgument(format!("action {} takes no value", self.name))),
            (ValueShape::Table { .. }, Value::Null) => Ok(TableContent::EMPTY_DIGEST.into()),
            (ValueShape::Table { .. }, _) => {
                let text = Value::from(value.as_str().map(|text| text.trim_start_matches("lost:")));
                let digest = serde_json::from_value::<Digest>(text);
                digest
                    .map(Argument::from)
                    .map_err(|error| InvalidArgument(format!("the digest of {}: {error}", self.name)))
            }
            (ValueShape::Single, _) => {
                Ok(Argument::from_words(&self.fields.encode_numbers([self.parse_number(&self.fields[0], value)?])))
            }
            (ValueShape::Struct, _) => Ok(Argument::from_words(&self.parse_row(value)?)),
        }
    }

    /// Parses what a client submits: as [`Self::parse_argument`], except that a table is its rows, which are validated.
    pub fn parse_request(&self, value: &Value) -> Result<(Argument, Option<TableContent>), InvalidArgument> {
        let ValueShape::Table { max_row_count } = self.shape else { return Ok((self.parse_argument(value)?, None)) };
        let name = &self.name;
        let rows = value.as_array().ok_or_else(|| InvalidArgument(format!("action {name} needs an array of rows")))?;
        if rows.len() > max_row_count {
            return Err(InvalidArgument(format!("{name} has {} rows; expected at most {max_row_count}", rows.len())));
        }
        let mut words = Vec::new();
        for (index, row) in rows.iter().enumerate() {
            let row = self.parse_row(row).and_then(|row| self.validate_row(&row).map(|()| row));
            words.extend_from_slice(&row.map_err(|error| InvalidArgument(format!("row {index}: {error}")))?);
        }
        let table = TableContent::new(words);
        Ok((table.get_digest().into(), Some(table).filter(|_| !rows.is_empty())))
    }

    fn parse_row(&self, value: &Value) -> Result<Values, InvalidArgument> {
        let describe_error = |problem: &str| {
            let names = Vec::from_iter(self.fields.iter().map(|field| field.name.as_str())).join(", ");
            InvalidArgument(format!("action {} {problem}; its fields are {names}", self.name))
        };
        let members = value.as_object().ok_or_else(|| describe_error("needs a value for each field"))?;
        if let Some(key) = members.keys().find(|&key| self.fields.iter().all(|field| field.name != *key)) {
            return Err(describe_error(&format!("has no field {:.64}", format!("{key:?}"))));
        }
        let numbers = self.fields.iter().map(|field| self.parse_number(field, &value[&field.name]));
        Ok(self.fields.encode_numbers(numbers.collect::<Result<Vec<_>, _>>()?))
    }

    fn parse_number(&self, field: &Field, value: &Value) -> Result<f64, InvalidArgument> {
        let (name, label) = (&self.name, self.get_field_label(field));
        let find_variant = |text: &str| field.variants.iter().position(|variant| variant.eq_ignore_ascii_case(text));
        match field.parse_json(value).or_else(|| Some(find_variant(value.as_str()?)? as f64)) {
            Some(number) if number.is_nan() && field.group.is_none() => Err(InvalidArgument(match self.shape {
                ValueShape::Single => format!("action {name} needs a value"),
                _ => format!("action {name} needs a value for {label}"),
            })),
            // Its word could be that of an absent value.
            Some(number)
                if !field.is_float() && !field.accepts_number(number) && number.abs() >= i32::MAX.into()
                    || !field.is_float() && field.min >= 0.0 && number < 0.0 =>
            {
                Err(self.describe_out_of_range(field, number))
            }
            // Adding 0 turns -0 into 0, since values are compared bitwise.
            Some(number) => Ok(field.round_result(number) + 0.0),
            None => {
                let expected = match &field.variants[..] {
                    [] if field.is_float() => "a number".to_owned(),
                    [] => "an integer".to_owned(),
                    variants => format!("one of {}", variants.join(", ")),
                };
                Err(InvalidArgument(format!("{label} of {name} is {:.64}; expected {expected}", value.to_string())))
            }
        }
    }
}
