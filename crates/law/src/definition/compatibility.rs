//! Whether stored commands and settings keep their meaning under another declaration.

use std::sync::LazyLock;

use super::{ActionDefinition, AircraftDefinition};
use crate::{Field, FieldList};

impl AircraftDefinition {
    /// Describes the first change since `earlier` after which its stored data would be misread. Ranges, roles and attributes
    /// may change, actions may be added, and settings, variants and actuators may be appended.
    pub fn find_incompatibility(&self, earlier: &Self) -> Option<String> {
        let describe_change = |(index, old): (usize, &ActionDefinition)| {
            let name = &old.name;
            let problem = match self.actions.iter().enumerate().find(|(_, new)| new.name == *name) {
                None => "is missing",
                Some((new_index, _)) if old.setting.is_some() && new_index != index => {
                    "has another index among the settings"
                }
                Some((_, new)) if new.actuator != old.actuator => "has another actuator",
                Some((_, new)) if new.is_table() != old.is_table() || !extends_fields(&new.fields, &old.fields) => {
                    "has other fields, types, units or variants"
                }
                Some(_) => return None,
            };
            Some(format!("action {name} {problem}"))
        };
        let describe_order = || format!("the actuators don't begin with {}", earlier.actuators.join(", "));
        let change = earlier.actions.iter().enumerate().find_map(describe_change);
        change.or_else(|| (!self.actuators.starts_with(&earlier.actuators)).then(describe_order))
    }

    /// Returns a hash of the meaning of `words`, which are those of the first settings. It is 0 for the reference's three.
    pub(crate) fn compute_layout_id(&self, words: &[f32]) -> u32 {
        static REFERENCE_HASH: LazyLock<u32> = LazyLock::new(|| AircraftDefinition::default().hash_layout(&[0.0; 3]));
        self.hash_layout(words) ^ *REFERENCE_HASH
    }

    /// Of an enum it covers only the variant in `words`, so that appended variants don't change it.
    fn hash_layout(&self, words: &[f32]) -> u32 {
        let mut hasher = blake3::Hasher::new();
        for (action, indexes) in self.iter_settings().take_while(|(_, indexes)| indexes.start < words.len()) {
            let value = words.get(indexes).filter(|_| !action.is_table());
            let numbers = action.fields.decode_words(value.unwrap_or_default());
            for (index, Field { name, signal_type, unit, variants, .. }) in action.fields.iter().enumerate() {
                let variant = numbers.get(index).and_then(|&number| variants.get(number as usize));
                let key = (&action.name, action.is_table(), name, signal_type, unit, variant);
                postcard::to_io(&key, &mut hasher).expect("a hasher takes any bytes");
            }
        }
        u32::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
    }
}

fn extends_fields(new: &[Field], old: &[Field]) -> bool {
    let extends_field = |(new, old): (&Field, &Field)| {
        (&new.name, new.signal_type, &new.unit, &new.group) == (&old.name, old.signal_type, &old.unit, &old.group)
            && new.variants.starts_with(&old.variants)
    };
    new.len() == old.len() && new.iter().zip(old).all(extends_field)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Actions, SettingWords, Settings, Signals};

    macro_rules! create_definition {
        ([$($variant:ident),*], {$($setting:ident: $setting_type:ty),*}, [$($action:ident: $actuator:literal),*]) => {{
            #[derive(Signals)]
            enum Mode { $($variant),* }
            #[derive(Settings)]
            struct Targets { $($setting: $setting_type),* }
            #[derive(Actions)]
            enum Effect { $(#[action(actuator = $actuator)] $action),* }
            AircraftDefinition::new::<Targets, Effect>()
        }};
    }

    #[test]
    fn stored_settings_are_kept_only_if_their_meaning_is_unchanged() {
        let earlier = create_definition!([Hold, Route], {mode: Mode, flaps: u8}, [Lower: "winch"]);
        let stored = SettingWords::new(&earlier, &[1, 7].map(f32::from_bits));
        let stored: SettingWords = postcard::from_bytes(&postcard::to_stdvec(&stored).unwrap()).unwrap();
        let load_words = |definition: &AircraftDefinition, word_count| {
            let initial = SettingWords::new(definition, &vec![0.0; word_count]);
            Vec::from_iter(stored.complete_with(&initial, definition).iter().map(|word| word.to_bits()))
        };

        let extended = create_definition!([Hold, Route, Land], {mode: Mode, flaps: u8, gear: bool}, [Raise: "winch", Lower: "winch", Open: "door"]);
        assert_eq!((extended.find_incompatibility(&earlier), load_words(&extended, 3)), (None, vec![1, 7, 0]));
        for (changed, expected) in [
            (create_definition!([Route, Hold], {mode: Mode, flaps: u8}, [Lower: "winch"]), "set-mode has other fields"),
            (
                create_definition!([Hold, Route], {flaps: u8, mode: Mode}, [Lower: "winch"]),
                "set-mode has another index",
            ),
            (create_definition!([Hold, Route], {mode: Mode, slats: u8}, [Lower: "winch"]), "set-flaps is missing"),
        ] {
            assert!(changed.find_incompatibility(&earlier).unwrap().contains(expected), "{expected}");
            assert_eq!(load_words(&changed, 2), [0, 0], "{expected}");
        }
        let reordered = create_definition!([Hold, Route], {mode: Mode, flaps: u8}, [Open: "door", Lower: "winch"]);
        assert!(reordered.find_incompatibility(&earlier).unwrap().contains("actuator:winch"));
    }

    #[test]
    fn three_words_of_another_declaration_are_not_read_as_the_setpoints() {
        let other = create_definition!([Hold, Route], {mode: Mode, flaps: u8, gear: bool}, [Lower: "winch"]);
        let reference = AircraftDefinition::default();
        let setpoints = SettingWords::new(&reference, &[1.0, 2.0, 3.0]);
        assert_eq!(postcard::to_stdvec(&setpoints), postcard::to_stdvec(&[1.0_f32, 2.0, 3.0]));
        let initial = SettingWords::new(&other, &[0.0; 3]);
        assert_eq!(setpoints.complete_with(&initial, &other), initial);
        let stored: SettingWords = postcard::from_bytes(&postcard::to_stdvec(&initial).unwrap()).unwrap();
        assert_eq!(stored.complete_with(&setpoints, &reference), setpoints);
    }
}
