//! The codec from outside: round trips, damaged shapes and rows, and the frozen decoder.

use std::fmt::Write;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidelog_shapes::{BadShape, Cutter, MAX_SHAPES, Row, Shape, Table};

fn print(shape: &Shape, key: &[u8], row: &[u8]) -> Vec<u8> {
    let mut value = vec![7];
    shape.print(key, row, &mut value);
    assert_eq!(value.remove(0), 7);
    assert_eq!(shape.plain_bytes(key, row), value.len());
    assert!((shape.least_bytes()..=shape.most_bytes(key.len(), row.len())).contains(&value.len()));
    value
}

/// Gives the shape and the row's length, once it has seen that they print the value.
fn cut(cutter: &mut Cutter, key: &[u8], value: &[u8]) -> Option<(Shape, usize)> {
    let mut out = vec![7];
    let Some(shape) = cutter.cut(key, value, &mut out) else {
        assert_eq!(out, [7]);
        return None;
    };
    let shape = Shape::parse(shape.bytes()).unwrap();
    assert_eq!(print(&shape, key, &out[1..]).escape_ascii().to_string(), value.escape_ascii().to_string());
    Some((shape, out.len() - 1))
}

/// The shape of the last of these, between a long head and a tail.
fn shape_after(values: &[&str]) -> String {
    let mut cutter = Cutter::without_trials();
    let cuts = values.iter().map(|it| cut(&mut cutter, b"van-7", format!("[___________ {it} ]").as_bytes()));
    let (shape, _) = Vec::from_iter(cuts).pop().flatten().expect("the last has a shape");
    format!("{shape:?}").replace("[___________ ", "").replace(" ]", "").replace("\\\"", "'")
}

#[test]
fn a_field_is_as_narrow_as_its_values_allow() {
    let cases: [(&[&str], &str); 15] = [
        (&["1.50", "-0.00"], "<Decimal { places: 2 }>"),
        (&["1.25", "1.5", "2.0"], "<Trimmed { least: 1, places: 2 }>"),
        (&["1.5", "2", "0.125"], "<Trimmed { least: 0, places: 3 }>"),
        (&["1.50", "1.5", "1.50"], "<Loose>"),
        (&["0.5", "0.30000000000000004"], "<Loose>"),
        (&["12", "07", "123"], "<Padded { width: 2 }>"),
        (&["true", "false"], "<Boolean>"),
        (&["van-7", "van-7"], "<Key>"),
        (&["123456789012", "12345678901f"], "<Hex { digits: 12, is_upper: false }>"),
        (&["1FTFW1ET5DFC10312", "WVWZZZ1JZXW000001"], "<Text>"),
        (&[r#""idle""#, r#""idle""#], "'idle'"),
        (&[r#""idle""#, r#""a \"b\"""#], "'<Text>'"),
        (&[r#""van-7""#, r#""van-8""#], "'<Text>'"),
        (&[r#""1999-12-31T23:59:59Z""#, r#""2027-01-10T07:00:00Z""#], "'<Date { separator: 84 }>Z'"),
        (
            &["10.0.12", "192.168.1"],
            "<Decimal { places: 0 }>.<Decimal { places: 0 }>.<Decimal { places: 0 }>",
        ),
    ];
    for (values, shape) in cases {
        assert_eq!(shape_after(values), shape, "of {values:?}");
    }
    let uuids = ["123e4567-e89b-12d3-a456-426614174000", "00000000-0000-0000-0000-000000000000"];
    assert_eq!(shape_after(&uuids).matches("Hex").count(), 5);
}

fn reading(random: &mut SmallRng, extra: &str) -> (String, String) {
    let (van, lat) = (format!("{:012x}", random.random::<u64>() >> 16), random.random_range(36.0..60.0));
    let sensors =
        String::from_iter(('c'..='n').map(|name| format!(r#","{name}":{}"#, random.random_range(0..4000))));
    let value = format!(r#"{{"van":"{van}","lat":{lat:.6}{sensors}{extra}}}"#);
    (van, value)
}

/// The shapes and the rows' bytes of the second thousand of these readings. Each must have a row.
fn cut_readings(seed: u64, mut extra: impl FnMut(&mut SmallRng) -> String) -> (Table, usize) {
    let (random, mut cutter, mut table, mut bytes) =
        (&mut SmallRng::seed_from_u64(seed), Cutter::default(), Table::default(), 0);
    for number in 0..2000 {
        let extra = extra(random);
        let (key, value) = reading(random, &extra);
        let cut = cut(&mut cutter, key.as_bytes(), value.as_bytes());
        if number >= 1000 {
            let (shape, row_bytes) = cut.expect("it has a row");
            table.add(&shape);
            bytes += row_bytes;
        }
    }
    (table, bytes / 1000)
}

#[test]
fn producers_of_one_template_agree_on_one_shape() {
    let driver = |random: &mut SmallRng| {
        let name = String::from_iter((0..8).map(|_| random.random_range('a'..='z')));
        format!(r#","driver":"{name}","kmh":{}"#, f64::from(random.random_range(0..1300)) / 10.0)
    };
    let (table, row_bytes) = cut_readings(0, driver);
    assert!(table.len() == 1 && row_bytes <= 39, "{table:?} has rows of {row_bytes}");
    assert!((1..20).all(|seed| cut_readings(seed, driver).0 == table));
}

#[test]
fn a_producer_may_alternate_among_shapes() {
    let optional = |random: &mut SmallRng| {
        String::from_iter([r#","a":1"#, r#","b":2"#].into_iter().filter(|_| random.random()))
    };
    assert_eq!(cut_readings(0, optional).0.len(), 4);
}

#[test]
fn a_rare_odd_value_goes_plain_and_widens_nothing() {
    let (random, mut cutter, mut shapes) =
        (&mut SmallRng::seed_from_u64(0), Cutter::default(), Table::default());
    for number in 1..3000 {
        let (key, value) = reading(random, "");
        let is_odd = number % 500 == 0;
        let cut = cut(&mut cutter, if is_odd { b"another" } else { key.as_bytes() }, value.as_bytes());
        assert_eq!(cut.is_none(), is_odd || number == 1);
        cut.map(|(shape, _)| shapes.add(&shape));
    }
    assert_eq!(shapes.len(), 1);
}

#[test]
fn values_that_zstd_packs_better_stay_plain_until_they_change() {
    let (random, mut cutter) = (&mut SmallRng::seed_from_u64(0), Cutter::default());
    let usual = Vec::from_iter((0..3).map(|_| reading(random, "")));
    let mut rows_of = |count, next: &mut dyn FnMut() -> (String, String)| {
        (0..count)
            .map(|_| next())
            .filter(|(key, value)| cut(&mut cutter, key.as_bytes(), value.as_bytes()).is_some())
            .count()
    };
    assert!(rows_of(2000, &mut || usual[random.random_range(0..3)].clone()) < 100);
    assert!(rows_of(4000, &mut || reading(random, "")) > 2000);
}

#[test]
fn protobuf_is_cut_at_its_fields() {
    let mut cutter = Cutter::without_trials();
    let message = |n: u8| {
        [&[0, 0, 0, 0, 9, 0, 0x0a, 5][..], b"van-7", &[0x10, 0x80 | n, 1, 0x1d, n, 0, 0, n, 0x22, 1, n]]
            .concat()
    };
    let cuts = [1, 2].map(|n| cut(&mut cutter, b"van-7", &message(n)).map(|it| it.1));
    assert_eq!(cuts, [None, Some(8)]);
}

#[test]
fn json_is_cut_behind_a_binary_header() {
    let random = &mut SmallRng::seed_from_u64(0);
    for (header_bytes, most_row_bytes) in [(5, 34), (24, 54)] {
        let mut cutter = Cutter::without_trials();
        let rows = (0..200).filter_map(|_| {
            let (key, value) = reading(random, "");
            let header = Vec::from_iter((0..header_bytes).map(|at| if at < 4 { 0 } else { random.random() }));
            cut(&mut cutter, key.as_bytes(), &[&header, value.as_bytes()].concat())
        });
        assert!(rows.filter(|(_, bytes)| *bytes <= most_row_bytes).count() > 190);
    }
}

fn numbered_shape(number: usize) -> Shape {
    Shape::parse(&[&[4], format!("{number:04}").as_bytes(), &[0]].concat()).unwrap()
}

#[test]
fn a_table_has_each_shape_once_and_is_bounded() {
    let mut ours = Table::default();
    assert_eq!([1, 2, 1].map(|it| ours.add(&numbered_shape(it))), [Some(0), Some(1), Some(0)]);
    assert_eq!((ours.get(1), ours.place_of(&numbered_shape(3))), (Some(&numbered_shape(2)), None));
    (0..MAX_SHAPES).for_each(|it| _ = ours.add(&numbered_shape(it)).unwrap());
    assert_eq!(ours.add(&numbered_shape(MAX_SHAPES)), None);
    let mut bytes = Vec::new();
    ours.put(&mut bytes);
    bytes.push(7);
    let mut rest = &bytes[..];
    assert_eq!((Table::take(&mut rest), rest), (Ok(ours), &[7][..]));
    assert!((0..200).all(|end| Table::take(&mut &bytes[..end]) == Err(BadShape)));
    bytes[0] += 4;
    bytes.splice(bytes.len() - 1.., [5, 0, 0]);
    assert_eq!(Table::take(&mut &bytes[..]), Err(BadShape), "it has one too many");
}

#[test]
fn a_shape_is_bounded() {
    assert!(Shape::parse(&[0, 1].repeat(4)).is_ok() && Shape::parse(&[0, 4].repeat(1024)).is_ok());
    for bytes in [vec![], vec![0], vec![1, 0], vec![0, 11], [0, 1].repeat(5), [0, 4].repeat(1025)] {
        assert_eq!(Shape::parse(&bytes), Err(BadShape));
    }
}

/// Stored rows must print the same for ever, so a line of that file never changes. A new code may add lines.
#[test]
fn every_code_prints_what_it_always_has() {
    let rows: [&[u8]; 9] = [
        b"",
        b"\x03",
        b"\x07abc",
        b"\x42\x1f\x91",
        b"\x08\x10\x5e\x5f",
        b"\x20\x00\x8d\x49\xfd\x1a",
        b"\x80\xf1\xe2\xd3\xc4\xb5\xa6\x97",
        b"\x00\xff\xff\xff\xff\xff\xff\xff\xff\x03",
        b"\xfe\x03\x00\xff\xff\xff\xff\xff\xff\xff\xff",
    ];
    let mut lines = String::new();
    for (code, shape) in
        (0..=u8::MAX).filter_map(|code| Some((code, Shape::parse(&[1, b'<', code, 1, b'>', 0]).ok()?)))
    {
        let values = rows.map(|row| print(&shape, b"van", row).escape_ascii().to_string());
        writeln!(lines, "{code:02x} {}", values.join(" ")).unwrap();
    }
    assert_eq!(lines, include_str!("printed.golden"));
}

/// Text that is like a field, or nearly so.
fn field() -> impl Strategy<Value = Vec<u8>> {
    let text = prop_oneof![
        4 => "-?[0-9]{1,3}(\\.[0-9]{1,3})?",
        2 => "-?[019]{0,21}\\.?[019]{0,34}",
        1 => "-?0{0,9}[0-9]{0,20}",
        1 => "[0-9]{4}-[01][0-9]-[0-3][0-9][T ][0-2][0-9]:[0-6][0-9]:[0-6][0-9]",
        1 => "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-fA]{4}-[0-9a-f]{4}-[0-9a-f]{12}",
        1 => "[0-9a-f]{7,18}|[0-9A-F]{8}|[0-9a-g]{33}",
        1 => "true|false|null|van-7|van-77|",
        1 => "\"([a-c 0-9.-]|\\\\\"|\\\\\\\\|van-7){0,6}\"",
    ];
    prop_oneof![12 => text.prop_map(String::into_bytes), 1 => prop::collection::vec(any::<u8>(), 0..4)]
}

fn steps() -> impl Strategy<Value = Vec<u8>> {
    let code = prop_oneof![0..11u8, 0x20..0x33u8, any::<u8>()]
        .prop_filter("it is a code", |it| Shape::parse(&[0, *it]).is_ok());
    let step = (prop::collection::vec(any::<u8>(), 0..20), code);
    prop::collection::vec(
        step.prop_map(|(text, code)| [&[text.len() as u8], &text[..], &[code]].concat()),
        1..8,
    )
    .prop_map(|it| it.concat())
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn text_comes_back_exactly(
        separator in "(,\"name\":| |\\.|-|\"|){1,2}",
        values in prop::collection::vec([field(), field()], 1..60),
    ) {
        let mut cutter = Cutter::without_trials();
        for [first, second] in values {
            cut(&mut cutter, b"van-7", &[b"a long name of a field: ", &first[..], separator.as_bytes(), &second].concat());
        }
    }

    /// The printer makes values that nearly fit what the cutter has learnt.
    #[test]
    fn printed_and_damaged_values_come_back_exactly(bytes in steps(), is_protobuf: bool, seed: u64) {
        let protobuf = b"\x02\x0a\x03\x01\x01\x10\x07\x01\x1d\x09\x01\x21\x0a\x01\x2a\x08";
        let text = [&b"\x28a name that is longer than the first 32 \x00"[..], &bytes].concat();
        let Ok(shape) = Shape::parse(if is_protobuf { protobuf } else { &text }) else { return Ok(()) };
        let (random, mut cutter) = (&mut SmallRng::seed_from_u64(seed), Cutter::without_trials());
        for _ in 0..200 {
            let row = Vec::from_iter((0..random.random_range(0..40)).map(|_| random.random::<u8>()));
            let mut value = print(&shape, b"van", &row);
            let at = random.random_range(0..value.len());
            match random.random_range(0..8) {
                0 => value[at] = b"0.-9\"\\\0\x80"[random.random_range(0..8)],
                1 => value.truncate(at),
                2 => value.insert(at, b'0'),
                _ => {}
            }
            cut(&mut cutter, b"van", &value);
        }
    }

    #[test]
    fn any_row_of_any_shape_prints_within_its_bound_and_means_only_its_cells(
        mut bytes in steps(),
        damage: Option<(prop::sample::Index, u8)>,
        row in prop::collection::vec(prop_oneof![Just(0), Just(255), any::<u8>()], 0..60),
    ) {
        damage.inspect(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        let Ok(shape) = Shape::parse(&bytes) else { return Ok(()) };
        let (mut cells, mut copy) = (Row::new(&row), Vec::new());
        shape.cells().for_each(|cell| cell.copy(&mut cells, &mut copy));
        prop_assert_eq!(print(&shape, b"van", &copy), print(&shape, b"van", &row));
    }
}
