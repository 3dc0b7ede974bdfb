//! Turns a line's arrays of sensor and output values into objects with the law's field names. It parses no number.

use std::collections::BTreeMap;

use gerrow_law::{Field, LawDescription};
use serde_json::value::RawValue;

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

impl<'a> Writer<'a> {
    fn append_value(&mut self, json: &str, shape: Shape<'a>) -> serde_json::Result<()> {
        let (law, start) = (self.law, self.text.len());
        let may_change = || {
            json.contains('[')
                || self.nulls == Nulls::Omitted && (json.contains("null") || json.contains(r#""value":"#))
        };
        match shape {
            Shape::Samples | Shape::Values(_) if json.starts_with('[') => {
                self.text.push(b'{');
                for (index, element) in serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().enumerate() {
                    match shape {
                        Shape::Values(fields) if index < fields.len() => {
                            self.append_member(start, &fields[index].name, element, Shape::Other)
                        }
                        Shape::Values(_) => self.append_member(start, &format!("field_{index}"), element, Shape::Other),
                        _ => self.append_member(
                            start,
                            &format!("sensor_{index}"),
                            element,
                            Shape::Values(&law.sensor_fields),
                        ),
                    }?;
                }
            }
            _ if json.starts_with('{') && may_change() => {
                self.text.push(b'{');
                let members = serde_json::from_str::<BTreeMap<&str, &RawValue>>(json)?;
                let is_command = self.nulls == Nulls::Omitted && members.contains_key("id");
                let action = members.get("action").filter(|_| is_command).map(|action| action.get().trim_matches('"'));
                for (name, member) in members {
                    if let Some(action) =
                        action.filter(|_| name == "value" && member.get().starts_with(['"', '{', '[', 't', 'f']))
                    {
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
            }
            _ => {
                self.text.extend_from_slice(json.as_bytes());
                return Ok(());
            }
        }
        self.text.push(b'}');
        Ok(())
    }

    /// `start` is the offset of the object's opening brace.
    fn append_member(
        &mut self,
        start: usize,
        name: &str,
        value: &RawValue,
        shape: Shape<'a>,
    ) -> serde_json::Result<()> {
        if self.nulls == Nulls::Omitted && value.get() == "null" {
            return Ok(());
        }
        self.text.extend((self.text.len() > start + 1).then_some(b','));
        serde_json::to_writer(&mut *self.text, name)?;
        self.text.push(b':');
        self.append_value(value.get(), shape)
    }
}
