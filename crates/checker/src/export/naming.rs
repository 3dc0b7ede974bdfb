//! Turns a line's arrays of sensor and output values into objects with the law's field names. It parses no number.
//!
//! The lines are this crate's own compact JSON, so they are split without validation.

use gerrow_law::{Field, LawDescription};
use smallvec::SmallVec;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Nulls {
    Kept,
    /// Foxglove's schemas have no nullable type, so an absent value is an absent field. Nor has a field several types, so a
    /// command's value that is no number is the field [`format_value_field`].
    Omitted,
}

/// What a JSON value stands for.
#[derive(Clone, Copy)]
enum Shape<'a> {
    Line,
    Inputs,
    Samples,
    Values(&'a [Field]),
    Other,
}

struct Writer<'a> {
    text: &'a mut Vec<u8>,
    law: &'a LawDescription,
    nulls: Nulls,
}

pub(super) fn format_value_field(action: &str) -> String {
    format!("value_{}", action.replace('-', "_"))
}

pub(super) fn append_named_line(
    text: &mut Vec<u8>,
    line: &[u8],
    law: &LawDescription,
    nulls: Nulls,
) -> anyhow::Result<()> {
    Ok(Writer { text, law, nulls }.append_value(std::str::from_utf8(line)?, Shape::Line)?)
}

/// Yields the elements of the array `json`, or the members of that object.
fn split_items(json: &str) -> impl Iterator<Item = &str> {
    let mut rest = &json[1..json.len() - 1];
    std::iter::from_fn(move || {
        let (bytes, mut length, mut depth) = (rest.as_bytes(), 0, 0);
        while let Some(&byte) = bytes.get(length) {
            match byte {
                b',' if depth == 0 => break,
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth -= 1,
                b'"' => length += find_closing_quote(&bytes[length..]),
                _ => {}
            }
            length += 1;
        }
        let item = &rest[..length];
        rest = rest.get(length + 1..).unwrap_or_default();
        (length > 0).then_some(item)
    })
}

/// Returns the index of the end of the string that starts at index 0 of `bytes`.
fn find_closing_quote(bytes: &[u8]) -> usize {
    let mut index = 1;
    while bytes[index] != b'"' {
        index += if bytes[index] == b'\\' { 2 } else { 1 };
    }
    index
}

/// Returns the name, without its quotes, and the value of an object's member.
fn split_member(member: &str) -> (&str, &str) {
    let end_index = find_closing_quote(member.as_bytes());
    (&member[1..end_index], &member[end_index + 2..])
}

impl<'a> Writer<'a> {
    fn append_value(&mut self, json: &str, shape: Shape<'a>) -> serde_json::Result<()> {
        let may_change = || {
            json.contains('[')
                || self.nulls == Nulls::Omitted && (json.contains("null") || json.contains(r#""value":"#))
        };
        match shape {
            Shape::Samples | Shape::Values(_) if json.starts_with('[') => self.append_array(json, shape),
            _ if json.starts_with('{') && may_change() => self.append_object(json, shape),
            _ => {
                self.text.extend_from_slice(json.as_bytes());
                Ok(())
            }
        }
    }

    /// Writes the array `json` as an object.
    fn append_array(&mut self, json: &str, shape: Shape<'a>) -> serde_json::Result<()> {
        let (law, start) = (self.law, self.text.len());
        self.text.push(b'{');
        for (index, element) in split_items(json).enumerate() {
            match shape {
                Shape::Values(fields) if index < fields.len() => {
                    self.append_member(start, &fields[index].name, element, Shape::Other)
                }
                Shape::Values(_) => self.append_member(start, &format!("field_{index}"), element, Shape::Other),
                _ => self.append_member(start, &format!("sensor_{index}"), element, Shape::Values(&law.sensor_fields)),
            }?;
        }
        self.text.push(b'}');
        Ok(())
    }

    /// Writes the members in the order of their names. Of those with the same name, the last counts.
    fn append_object(&mut self, json: &str, shape: Shape<'a>) -> serde_json::Result<()> {
        let (law, start) = (self.law, self.text.len());
        self.text.push(b'{');
        let mut members = SmallVec::<[_; 16]>::from_iter(split_items(json).map(split_member));
        members.reverse();
        members.sort_by(|left, right| left.0.bytes().cmp(right.0.bytes()));
        members.dedup_by_key(|&mut (name, _)| name);
        let find_member = |name| members.iter().find(|member| member.0 == name).map(|member| member.1);
        let is_command = self.nulls == Nulls::Omitted && find_member("id").is_some();
        let action = find_member("action").filter(|_| is_command).map(|action| action.trim_matches('"'));
        for &(name, member) in &members {
            if let Some(action) = action.filter(|_| name == "value" && member.starts_with(['"', '{', '[', 't', 'f'])) {
                self.append_member(start, &format_value_field(action), member, Shape::Other)?;
                continue;
            }
            let shape = match (shape, name) {
                (Shape::Line, "values") => Shape::Values(&law.sensor_fields),
                (Shape::Line, "output") => Shape::Values(&law.output_fields),
                (Shape::Line, "inputs") => Shape::Inputs,
                (Shape::Inputs, "samples") => Shape::Samples,
                _ => Shape::Other,
            };
            self.append_member(start, name, member, shape)?;
        }
        self.text.push(b'}');
        Ok(())
    }

    /// `start` is the offset of the object's opening brace.
    fn append_member(&mut self, start: usize, name: &str, value: &str, shape: Shape<'a>) -> serde_json::Result<()> {
        if self.nulls == Nulls::Omitted && value == "null" {
            return Ok(());
        }
        self.text.extend((self.text.len() > start + 1).then_some(b','));
        serde_json::to_writer(&mut *self.text, name)?;
        self.text.push(b':');
        self.append_value(value, shape)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn split_items_agrees_with_a_json_parser() {
        let elements = json!(["a,\"]}\\", "", [], {}, [1, [2, "["]], {"b": {"c,": null}}, -1.5e-30, "\u{e9}\n"]);
        let text = elements.to_string();
        assert_eq!(Value::from_iter(split_items(&text).map(|item| item.parse::<Value>().unwrap())), elements);
        let members = Vec::from_iter(split_items(r#"{"a:":[1,2],"":"}"}"#).map(split_member));
        assert_eq!(members, [("a:", "[1,2]"), ("", r#""}""#)]);
        assert_eq!(split_items("[]").count(), 0);
    }
}
