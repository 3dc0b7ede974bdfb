//! A command's value, from the words of the command line.

use anyhow::{Context, Result, bail, ensure};
use gerrow_law::definition::ValueShape;
use gerrow_record::CommandAction;
use serde_json::{Map, Number, Value};

/// Returns the value as the API takes it. The action's declaration validates it afterwards.
pub fn parse_value(action: CommandAction, words: &[String]) -> Result<Value> {
    match (words, action.get_definition().shape) {
        ([], _) => Ok(Value::Null),
        (_, ValueShape::None) => bail!("action {action} takes no value"),
        ([word], _) if word.starts_with('@') => {
            let path = &word[1..];
            let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
            serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(|| format!("{path} is not JSON"))
        }
        ([word], _) if word.starts_with(['[', '{']) => serde_json::from_str(word).context("the value is not JSON"),
        ([word], ValueShape::Single) => {
            let value = parse_word(word);
            ensure!(
                value.is_number() || action.get_definition().get_scalar_field().is_none(),
                "invalid value '{word}': expected a number such as 3500 or 22.5, without a unit or a comma"
            );
            Ok(value)
        }
        (_, ValueShape::Single) => bail!("action {action} takes one value, and got {}", words.len()),
        (_, ValueShape::Table { .. }) => bail!("action {action} takes @FILE, with a JSON array of rows"),
        (_, ValueShape::Struct) => {
            let mut members = Map::new();
            for word in words {
                let (name, text) = word.split_once('=').with_context(|| format!("{word:?} is not FIELD=VALUE"))?;
                ensure!(members.insert(name.to_owned(), parse_word(text)).is_none(), "field {name:?} is given twice");
            }
            Ok(members.into())
        }
    }
}

fn parse_word(word: &str) -> Value {
    let word = word.trim();
    let number = word.parse().ok().and_then(Number::from_f64);
    number.map(Value::Number).or_else(|| word.parse().ok()).unwrap_or_else(|| word.into())
}
