use super::text::MAX_LINE_BYTES;
use super::*;

fn plain() -> Parser {
    Parser { form: Form::default(), answers_each_line: false, shapes: Shapes::default() }
}

fn strict() -> Parser {
    Parser { answers_each_line: true, ..plain() }
}

fn csv(value_column: Option<&str>) -> Parser {
    let form = Form {
        key_column: Some("van".into()),
        value_column: value_column.map(Into::into),
        ..Form::default()
    };
    Parser { form, ..plain() }
}

fn numbered(input: impl Read, parser: Parser) -> Run {
    let mut all = Run::new();
    parser
        .stream(input, |run| {
            all.extend(run);
            Ok(())
        })
        .unwrap();
    all
}

fn lines(input: &[u8], parser: Parser) -> Vec<Line> {
    numbered(input, parser).into_iter().map(|(_, line)| line).collect()
}

#[track_caller]
fn assert_refused(input: impl Read, parser: Parser, cause: &str) {
    let error = format!("{:#}", parser.stream(input, |run| panic!("{run:?} is sent")).unwrap_err());
    assert!(error.starts_with(NOTHING_STORED) && error.contains(cause), "{error}");
}

/// A pipe that gives a byte at a time.
struct Trickle<'a>(&'a [u8]);

impl Read for Trickle<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(&mut buffer[..1])
    }
}

fn record(key: &[u8], value: &[u8]) -> Line {
    Ok(Record { key: key.into(), value: value.into(), ..Record::default() })
}

#[test]
fn each_bad_line_is_one_line_and_the_rest_go_on() {
    let endless = vec![b'x'; 3 * MAX_LINE_BYTES];
    let bad: [&[u8]; 10] = [
        b"",
        b"not json",
        br#"["key", "value"]"#,
        br#"{"key": "a"}"#,
        br#"{"key": 7, "value": "v"}"#,
        br#"{"key": "a", "value": "v", "key_seq": -1}"#,
        b"{\"key\": \"a\", \"value\": \"\xff\"}",
        br#"{"key": "a", "value": "v", "keyseq": 1}"#,
        br#"{"key": "a", "value": "v", "partition": 1}"#,
        &endless,
    ];
    let input = [&bad.join(&b'\n')[..], br#"{"key": "a", "value_base64": "/w=="}"#].join(&b'\n');
    let mut lines = lines(&input, strict());
    assert_eq!(lines.pop(), Some(record(b"a", b"\xff")));
    assert_eq!(lines.len(), bad.len());
    assert!(lines.iter().all(Result::is_err));
}

#[test]
fn a_line_that_consume_printed_is_a_record() {
    let line = br#"{"key": "a", "value": "v", "partition": 1, "offset": 2, "saved_at_ms": 3}"#;
    assert_eq!(lines(line, strict()), [record(b"a", b"v")]);
}

#[test]
fn people_may_type_a_key_and_a_value() {
    let lines = lines(b"van-7 parked  here \r\nvan-8\n", plain());
    assert_eq!(lines, [record(b"van-7", b"parked  here "), record(b"van-8", b"")]);
}

#[test]
fn every_layout_is_read_in_every_encoding_with_every_line_end() {
    let [first, second] = [r#"{"key": "vän-7", "value": "a b"}"#, r#"{"key": "van-8", "value": "😀"}"#];
    let layouts: [(String, fn() -> Parser); 9] = [
        ("vän-7 a b\n\nvan-8\t😀\n \n\x1a".into(), plain),
        (format!("{first}\n\u{feff}{second}"), plain),
        (format!("[{first}, {second}]"), plain),
        (format!("\n[\n  {first},\n  {second}\n]\n"), plain),
        (format!("{first}\n{second}\n").replace('{', "{\n  ").replace('}', "\n}"), plain),
        ("van,state\nvän-7,a b\nvan-8,😀".into(), || csv(Some("state"))),
        ("sep=;\nVans\n\nState;VAN;\n\"a b\";vän-7;\n;;\n😀;van-8\n".into(), || csv(Some("state"))),
        ("van, state\nvän-7, a b\n\u{feff}van, state\nvan-8, 😀\n".into(), || csv(Some("state"))),
        ("\tvan\tstate\n0\tvän-7\ta b\n1\tvan-8\t😀\n".into(), || csv(Some("state"))),
    ];
    for (layout, parser) in layouts {
        for text in ["\n", "\r\n", "\r", "\r\r\n"].map(|end| layout.replace('\n', end)) {
            let marked = format!("\u{feff}{text}");
            let [little, big] = [u16::to_le_bytes, u16::to_be_bytes]
                .map(|it| Vec::from_iter(marked.encode_utf16().flat_map(it)));
            for bytes in [text.as_bytes(), marked.as_bytes(), &little, &big] {
                let right = [record("vän-7".as_bytes(), b"a b"), record(b"van-8", "😀".as_bytes())];
                assert_eq!(lines(bytes, parser()), right, "{text:?}");
                assert_eq!(numbered(Trickle(bytes), parser()), numbered(bytes, parser()));
            }
        }
    }
}

#[test]
fn an_input_of_another_form_is_refused_whole_with_its_cause() {
    for (input, parser, cause) in [
        (&b"van-7 fine\nv\xe4n-8 latin\n"[..], plain(), "line 2 is not UTF-8"),
        (b"v\0 \0x\0\n\0", plain(), "not UTF-8"),
        (b"\xff\xfe\0\0v\0\0\0", plain(), "not UTF-8"),
        (b"\xff\xfev\0 \0\x00\xd8\n\0", plain(), "not UTF-8"),
        (b"van-7 a\rb\n", plain(), "follows a CR"),
        (b"van-7\tparked\nXX00 AAA\tparked\n", plain(), "--delimiter tab"),
        (b"van,state\nvan-7,parked\n", plain(), "--key-column"),
        (b"// exported on Monday\n", plain(), "comment"),
        ("van-7\u{a0}parked\n".as_bytes(), plain(), "no-break space"),
        (b"van,km\na,1\nTotal,1\n", csv(None), "line 3: this looks like a row of totals"),
        (b"title\n[\n", plain(), "piece of JSON"),
        (br#"[{"key": "a", "value": "v"}, {"#, plain(), "EOF while parsing"),
        (
            b"[{\"key\": \"a\", \"value\": \"v\"},\n{\"key\": \"a\"}]",
            plain(),
            "at line 2, the line has no `value`",
        ),
        (b"car,state\na,b\n", csv(None), "no header has a column `van`"),
        (b"van,state\na,b\n", csv(Some("km")), "no column `km`"),
        (b"van,km,km\na,1,2\n", csv(None), "two columns are called `km`"),
        (b"van,km\na,1\n\nb,1,5\n", csv(None), "line 4: the header has 2 columns, and this row has 3"),
        (b"van,km\r\na,1\r\n\r\n,2\r\n", csv(None), "line 4: the key, `van`, is empty"),
        (b"van,km\ra,1\rb\r", csv(None), "line 3: the header has 2"),
        (b",van\n0,a\n", csv(None), "column 1 has a value, and no name"),
        (b"van,km\na,\"1\nb,2\n", csv(None), "line 2 has a quote that is never closed"),
    ] {
        assert_refused(input, parser, cause);
    }
}

#[test]
fn a_stray_quote_takes_no_later_row_into_its_field() {
    for later in ["\"Bay 5\"", "new 16\" tyre", "\"\"\"Bay\"\" 5\""] {
        for end in ["\n", "\r\n", "\r"] {
            let text = format!("van,note\na,\"Bay 4\nb,ok\nc,{later}\nd,ok\n").replace('\n', end);
            let cause = "line 2 has a quote that is not closed at its field's end";
            assert_refused(text.as_bytes(), csv(None), cause);
            assert_refused(Trickle(text.as_bytes()), csv(None), cause);
        }
    }
    assert_refused(&b"van,note\na,\"Bay\" 4\n"[..], csv(None), "line 2 has a quote that is not closed");
}

#[test]
fn quotes_that_keep_the_rule_are_read() {
    let text = b"van,note\na,new 16\" tyre\n\"b\" ,\"Bay \"\"4\"\",\nc,north\"\nd,\"\"";
    let right = [record(b"a", b"new 16\" tyre"), record(b"b", b"Bay \"4\",\nc,north"), record(b"d", b"")];
    assert_eq!(lines(text, csv(Some("note"))), right);
    assert_eq!(numbered(Trickle(text), csv(None)), numbered(&text[..], csv(None)));
}

#[test]
fn a_header_that_is_joined_on_is_passed_over_however_it_is_spelt() {
    for header in ["\u{feff}\"van\",\"länge\"", "Van,LÄNGE"] {
        let text = format!("van,länge\na,1\n{header}\nb,2\n");
        assert_eq!(lines(text.as_bytes(), csv(Some("LÄNGE"))), [record(b"a", b"1"), record(b"b", b"2")]);
    }
}

#[test]
fn a_row_that_is_no_record_is_not_stored_under_a_key() {
    for (input, cause) in [
        ("van,km,litres\nvan,litres,km\nb,8,2\n", "line 2: this looks like a header"),
        ("van,km\nkm,van\n2,b\n", "line 2: this looks like a header"),
        ("Sorted by,Van,KM\nvan,km,litres\na,1,9\n", "line 2: this looks like a header"),
        ("km, van\n1, \"a\"\n", "line 2: the key has a space before its quote"),
        ("van,km\ntotal,3\n", "totals"),
        ("van,km\nGRAND TOTAL:,3\n", "totals"),
    ] {
        assert_refused(input.as_bytes(), csv(Some("km")), cause);
    }
    assert_eq!(lines(b"van,kind,km\na,van,km\n", csv(Some("kind"))), [record(b"a", b"van")]);
    assert_eq!(lines(b"van,km\nVAN,12\n", csv(Some("km"))), [record(b"VAN", b"12")]);
    assert_refused(&b"van\nVan\nb\n"[..], csv(None), "line 2: this looks like a header");
}

#[test]
fn endless_input_is_refused_at_its_limit() {
    assert_refused(io::repeat(0), plain(), "not UTF-8");
    assert_refused(b"[{".chain(io::repeat(b'x')), plain(), "64 MiB");
    assert_refused(io::repeat(b'x'), csv(None), "8 MiB");
    assert_refused(b"van\n\"".chain(io::repeat(b'\n')), csv(None), "8 MiB");
    let first_run = strict().stream(io::repeat(b'x'), |run| Err(io::Error::other(format!("{run:?}"))));
    assert!(format!("{:#}", first_run.unwrap_err()).contains("too long"));
}

#[test]
fn a_delimiter_says_where_a_key_ends() {
    let with = |delimiter| Parser { form: Form { delimiter: Some(delimiter), ..Form::default() }, ..plain() };
    assert_eq!(lines(b"XX00 AAA\tparked\n", with(b'\t')), [record(b"XX00 AAA", b"parked")]);
    assert_eq!(lines(b"XX00 AAA\tparked\n", with(b' ')), [record(b"XX00", b"AAA\tparked")]);
}

#[test]
fn a_rows_value_is_a_json_object_of_its_fields_as_they_are_written() {
    let rows = numbered(&b"van;km;note\n007;1.234,5;\"a \"\"b\"\"\nc\"\n8;;\n"[..], csv(None));
    let first = record(b"007", br#"{"van":"007","km":"1.234,5","note":"a \"b\"\nc"}"#);
    assert_eq!(rows, [(1, first), (3, record(b"8", br#"{"van":"8","km":"","note":""}"#))]);
}

#[test]
fn a_line_is_sent_before_the_pipe_is_read_again() {
    for (input, parser) in
        [("\n", strict()), ("a\n", plain()), ("a b\r", plain()), ("van,km\r\na,1\r\n", csv(None))]
    {
        let stalled = BeforeEachRead(io::empty(), || Err(io::ErrorKind::TimedOut.into()));
        let error = parser.stream(input.as_bytes().chain(stalled), |_| Ok(())).unwrap_err();
        assert!(error.to_string().contains("is sent up to line"), "{input:?}: {error:#}");
    }
}

/// Each byte comes by itself, as from a slow pipe.
#[test]
fn only_committed_records_of_a_dump_are_stored_and_in_their_order() {
    struct Trickle<'a>(&'a [u8]);
    impl Read for Trickle<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            Read::take(&mut self.0, 1).read(buffer)
        }
    }
    let line = |(value, more): (&str, &str)| {
        format!(
            "{{\"partition\":1,\"offset\":0,\"saved_at_ms\":0,\"key\":\"\",\"value\":\"{value}\"{more}}}\n"
        )
    };
    let dump = [
        ("aborted", r#","transaction":16"#),
        ("first", r#","transaction":32"#),
        ("second", ""),
        ("", r#","transaction":32,"outcome":"committed""#),
        ("", r#","transaction":16,"outcome":"aborted""#),
        ("undecided", r#","transaction":48"#),
        ("third", ""),
    ];
    let dump = dump.map(line).concat();
    let values = |lines: Vec<Line>| {
        Vec::from_iter(
            lines.into_iter().map(|it| it.map_or("-".into(), |it| String::from_utf8(it.value).unwrap())),
        )
    };
    let read =
        |parser| values(numbered(Trickle(dump.as_bytes()), parser).into_iter().map(|it| it.1).collect());
    assert_eq!(read(plain()), ["first", "second", "-", "third"]);
    for each in [read(strict()), values(read_json_lines(dump.as_bytes(), 7).unwrap())] {
        assert_eq!(each, ["-", "first", "second", "-", "-", "-", "third"]);
    }
}

#[test]
fn a_table_is_not_taken_for_plain_lines_because_its_lines_have_spaces() {
    for table in [
        "number plate,km\nXX00 AAA,1\n",
        "van,Date Time,km\r\n\r\nvan-7,2027-01-05 09:00,1\r\n",
        "plate,distance [km]\nXX00 AAA,12\n",
        "plate, km\nvan-7, 1\n",
        "number plate;km\nXX00 AAA;1,5\n",
        "number plate,note\nXX00 AAA,\"late, wet\"\n",
        "plate\tkm\tlitres\nvan-7\t1\t2\n",
        "van-7, {\"km\":1}\nvan-8, {\"km\":2}\n",
    ] {
        assert_refused(table.as_bytes(), plain(), "looks like CSV");
    }
}

#[test]
fn values_may_have_commas_where_the_lines_are_no_table() {
    let spaced = Parser { form: Form { delimiter: Some(b' '), ..Form::default() }, ..plain() };
    assert_eq!(lines(b"a 1,2\nb 3,4\n", spaced), [record(b"a", b"1,2"), record(b"b", b"3,4")]);
    assert_eq!(
        lines(b"a|1 [1,2]\nb|1 [3,4]\n", plain()),
        [record(b"a|1", b"[1,2]"), record(b"b|1", b"[3,4]")]
    );
    assert_eq!(lines(b"a 1,2\nb 3,4\nc 5\nd 6\ne 7\n", plain())[1], record(b"b", b"3,4"));
}

#[test]
fn a_table_below_a_title_or_with_a_short_row_is_not_taken_for_plain_lines() {
    for table in [
        "Trips in May\nnumber plate,km\nXX00 AAA,1\n",
        "Trips in May 2027\nMade on 1 June\n\nnumber plate;co2;km\nXX00 AAA;1;2\n",
        "number plate,km,litres\nXX00 AAA,1\nXX00 AAB,1,2\n",
        "Drivers in May\nfull name,depot\nAnn Lee,Leeds\n",
        "Trips in May\nnumber plate,km in 2027\nXX00 AAA,1\n",
    ] {
        assert_refused(table.as_bytes(), plain(), "looks like CSV");
    }
    assert_eq!(lines(b"van-1 on\nvan-2 late, wet\nvan-3 52.1;13.4\n", plain()).len(), 3);
    let slow = Trickle(b"alice hi\nbob hello, world\ncarol ok, at 5\n");
    assert_eq!(numbered(slow, plain()).len(), 3, "a pipe ends after some of it is stored");
}

#[test]
fn a_table_whose_rows_end_in_a_delimiter_is_not_taken_for_plain_lines() {
    for table in [
        "RUN_TIME (s),ENGINE (rpm)\r\n0.0, 800.5,\r\n",
        "RUN_TIME (s); ENGINE (rpm); \n0.0; 800.5\n",
        "number plate,km,note\nXX00 AAA,1,\nXX00 AAB,1,late\n",
    ] {
        assert_refused(table.as_bytes(), plain(), "looks like CSV");
        let slowly = plain().stream(Trickle(table.as_bytes()), |run| {
            assert_eq!(run[0].0, 0, "only the header can have gone");
            Ok(())
        });
        assert!(format!("{:#}", slowly.unwrap_err()).contains("looks like CSV"));
    }
}

#[test]
fn a_file_is_judged_by_all_its_lines_and_only_once() {
    let saved = |text: String| {
        let (parser, mut file) = (plain(), io::Cursor::new(text));
        parser.check(&mut file).map(|()| numbered(file, parser).len()).map_err(|it| format!("{it:#}"))
    };
    let (notes, rows) = ("Made by the depot\n", "Ann Lee,Leeds\n");
    let refusal = saved(notes.repeat(READ_BYTES / 8) + &rows.repeat(READ_BYTES / 4)).unwrap_err();
    assert!(refusal.starts_with(NOTHING_STORED) && refusal.contains("line 32770 "), "{refusal}");
    assert_eq!(saved(rows.repeat(READ_BYTES / 8) + &notes.repeat(READ_BYTES / 4)), Ok(3 * READ_BYTES / 8));
    assert_eq!(saved(rows.into()), Ok(1));
}

#[test]
fn a_whole_file_can_have_one_key() {
    let keyed = |csv| Parser { form: Form { csv, key: Some("van-7".into()), ..Form::default() }, ..plain() };
    let of = |value: &str| Ok(Record { key: "van-7".into(), value: value.into(), ..Record::default() });
    assert_eq!(lines(b"$GPRMC,1 2\r\n\r\n{\"km\": 4}", keyed(false)), [of("$GPRMC,1 2"), of("{\"km\": 4}")]);
    let table = b"Logger 3\ntime;km, total;fuel\n9:00;4,5;7\ntime;km, total;fuel\n";
    assert_eq!(lines(table, keyed(true)), [of(r#"{"time":"9:00","km, total":"4,5","fuel":"7"}"#)]);
    assert_refused(&b"time,km\n9:00,4\nTotal,4\n"[..], keyed(true), "totals");
    assert_refused(&b"km\n4\n"[..], keyed(true), "two columns");
}
