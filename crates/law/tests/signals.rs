//! Named signals in 32-bit words.

use gerrow_law::Values;
use gerrow_law::driver::{SignalLayout, SignalType};

#[test]
fn each_type_keeps_its_value_through_the_wire_encoding() {
    let signals = [
        ("altitude_m", SignalType::F32, 3000.5),
        // Its low word is a signalling NaN as an `f32`.
        ("latitude_deg", SignalType::F64, f64::from_bits(0x4047_8000_7f80_0001)),
        ("trim_steps", SignalType::I32, -3.0),
        ("bay", SignalType::U32, f64::from(u32::MAX - 1)),
    ];
    let layout = SignalLayout::new(signals.map(|(name, signal_type, _)| (name, signal_type))).unwrap();
    let read_all = |words: &Values| Vec::from_iter(layout.get_signals().iter().map(|signal| signal.read_value(words)));
    let mut words = layout.create_words();
    assert_eq!((words.len(), read_all(&words)), (5, vec![None; 4]));
    for (name, _, value) in signals {
        layout.find_signal(name).unwrap().write_value(&mut words, value);
    }
    let decoded = postcard::from_bytes(&postcard::to_stdvec(&words).unwrap()).unwrap();
    assert_eq!(read_all(&decoded), signals.map(|(_, _, value)| Some(value)));
}

#[test]
fn errors_name_the_signal() {
    let layout = SignalLayout::new([("altitude_m", SignalType::F32)]).unwrap();
    let error = layout.find_signal("altitude").unwrap_err();
    assert_eq!(error.to_string(), "no signal is named `altitude`; the signals are: altitude_m");
    let signals = std::iter::repeat_n(("fits", SignalType::F32), gerrow_law::MAX_FIELD_COUNT - 1);
    let error = SignalLayout::new(signals.chain([("last", SignalType::F64)])).unwrap_err();
    assert!(error.to_string().starts_with("signal `last` exceeds"), "{error}");
}
