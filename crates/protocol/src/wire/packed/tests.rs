use super::*;
use crate::net::ConnId;
use crate::wire::{Rows, Tag, Writes};
use crate::{HashFunction, PackedRecords, PartitionId, ProducerId, StreamId};

fn batch(records: &[u8]) -> Batch<'_> {
    Batch {
        tag: Tag::default(),
        producer: ProducerId(1),
        stream: StreamId(1),
        partition: PartitionId(1),
        epoch: 0,
        first_seq: 0,
        unsettled: 0,
        numbering: BatchNumbering::FRESH,
        records,
        shapes: &[],
    }
}

fn encoded(values: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut encoded = Vec::new();
    for (number, value) in (0..).zip(values) {
        let key_seq = (number % 2 == 0).then_some(number);
        Record { key_seq, ..Record::new(HashFunction::Xxh3.hash(b"van"), b"van", &value) }
            .encode_into(&mut encoded);
    }
    encoded
}

/// One in fifty has no shape.
fn readings(field: &str, count: u64) -> Vec<u8> {
    encoded((0..count).map(|n| match n.wrapping_mul(0x9e37_79b9_7f4a_7c15) {
        bits if n % 50 == 49 => bits.to_le_bytes().into(),
        bits => {
            let gauges =
                (0..7).map(|at| format!(r#","{}":{}"#, char::from(b'k' + at), bits >> (8 + 7 * at) & 63));
            format!(r#"{{"{field}":{}{}}}"#, bits >> 34, String::from_iter(gauges)).into()
        }
    }))
}

fn body(records: &[u8], sampling: Option<&mut Sampling>) -> Vec<u8> {
    let (mut frame, mut out) = (BatchesFrame::with_capacity(0), Vec::new());
    assert!(
        frame.add(&batch(records), &mut Cutters::default()) > records.len(),
        "rows count as their plain values"
    );
    frame.write(sampling, &mut out);
    frame::take(&mut &out[..], usize::MAX).unwrap().unwrap().to_vec()
}

fn batches_in(body: &[u8]) -> Result<Batches, Malformed> {
    let own = |encoded: &[u8], shapes: &[Shape]| {
        Ok(Batches { encoded: encoded.to_vec().into(), shapes: shapes.into() })
    };
    ClientFrame::with_batches_in(body, own)
}

#[test]
fn records_that_were_cut_early_keep_their_values_in_any_frame() {
    let fields = Vec::from_iter((0..Batches::MAX_SHAPES + 3).map(|it| "x".repeat(it + 1)));
    let plain = Vec::from_iter(fields.iter().flat_map(|field| readings(field, 4)));
    let (mut cutters, mut scratch, mut frame) =
        (Cutters::default(), Vec::new(), BatchesFrame::with_capacity(0));
    let mut records = frame.begin_batch(&mut scratch);
    for (number, (record, _)) in (0..).zip(Records(&plain).sound()) {
        let mut encoded = Vec::new();
        let cut = cutters.encode(number / 4, &record, &mut encoded);
        assert_eq!(cut.is_some(), number % 4 > 0, "one value shows no template");
        records.push(&encoded, cut.as_ref());
    }
    assert_eq!(records.plain_bytes(), plain.len());
    records.finish(&batch(&[]));
    let batches = batches_in(frame::take(&mut &frame.finish()[..], usize::MAX).unwrap().unwrap()).unwrap();
    let (sent, _) = batches.iter().next().unwrap().unwrap();
    assert_eq!((sent.shapes.len(), sent.packed_records().printed()), (Batches::MAX_SHAPES, plain.into()));
}

#[test]
fn the_short_ways_agree_with_the_codec() {
    let records = encoded([b"van ".repeat(3000)].into_iter());
    let batches = Batches::from_iter([batch(&records)]);
    let [plain, packed] = [None, Some(&mut Sampling::default())].map(|it| body(&records, it));
    assert_eq!(ClientFrame::decode(&plain), Ok(ClientFrame::Produce(batches.clone())));
    let Ok(ClientFrame::ProducePacked(decoded)) = ClientFrame::decode(&packed) else { panic!() };
    assert_eq!(decoded.unpack().as_ref(), Ok(&batches));
    assert_eq!(
        [&plain, &packed].map(|it| ClientFrame::growth_bytes(it)),
        [0, plain.len() - 1 - decoded.0.len()]
    );
    assert_eq!([plain, packed].map(|it| batches_in(&it)), [Ok(batches.clone()), Ok(batches)]);
}

#[test]
fn packing_does_not_lift_the_limit_on_a_frame() {
    let packed = body(&vec![0xff; frame::MAX_REQUEST_BYTES], Some(&mut Sampling::default()));
    assert_eq!(batches_in(&packed), Err(Malformed));
}

#[test]
fn rows_stand_for_the_very_records_with_their_sizes_and_digests() {
    let records = readings("metres", 200);
    let batches = batches_in(&body(&records, None)).unwrap();
    let (packed, _) = batches.iter().next().unwrap().unwrap();
    assert!(packed.records.len() < records.len() * 2 / 3);
    assert_eq!((&packed.packed_records().printed()[..], packed.plain_bytes()), (&records[..], records.len()));
    let digests =
        |records: PackedRecords<'_>| Vec::from_iter(records.sound().map(|(it, _)| it.value_digest()));
    assert_eq!(digests(packed.packed_records()), digests(batch(&records).packed_records()));
}

#[test]
fn rows_keep_their_shapes_when_frames_are_joined_and_parted_again() {
    let plain = ["metres", "litres", "metres"].map(|field| readings(field, 60));
    let (mut encoded, mut rows) = (bytes::BytesMut::new(), Rows::default());
    for (conn, records) in [2, 1, 3].into_iter().zip(&plain) {
        let batches = batches_in(&body(records, None)).unwrap();
        let (batch, bytes) = batches.iter().next().unwrap().unwrap();
        Writes::append(ConnId(conn), bytes, &mut encoded);
        let records_at = encoded.len() - batch.records.len();
        rows.adopt(&batch, &mut encoded[records_at..]).unwrap();
    }
    let writes = Writes { partition: PartitionId(1), encoded: encoded.freeze(), rows };
    let writes: Writes = codec::decode(&codec::encode(&writes)).unwrap();
    let printed =
        |writes: &Writes| Vec::from_iter(writes.iter().map(|(_, it)| it.packed_records().printed().to_vec()));
    assert_eq!(printed(&writes), plain);
    assert!(writes.weight() > plain.concat().len());
    let parts = writes.clone().by_conn();
    assert!(parts.iter().flat_map(|(_, it)| printed(it)).eq([1, 0, 2].map(|at| plain[at].clone())));
    assert!(parts.iter().all(|(_, it)| it.rows.shapes.len() < writes.rows.shapes.len()));
}

/// One record whose value field is `field`, and has the flag of a row.
fn with_field(field: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    Record { null_value: true, ..Record::new(HashFunction::Xxh3.hash(b"van"), b"van", field) }
        .encode_into(&mut encoded);
    encoded
}

#[test]
fn a_value_has_the_size_that_its_record_states_and_that_is_bounded() {
    let shapes = batches_in(&body(&readings("metres", 9), None)).unwrap().shapes;
    let least = shapes[0].least_bytes();
    let with_size =
        |bytes: usize| with_field(&[&[0], &codec::encode(&(bytes - least))[..], &[0xfe; 9]].concat());
    for bytes in [least, least + 9, MAX_PACKED_VALUE_BYTES] {
        let records = with_size(bytes);
        let (record, _) = PackedRecords::new(&records, &shapes).next().unwrap().unwrap();
        assert_eq!(record.with_plain(|it| it.value.len()), bytes);
    }
    let adopt = |records: &[u8]| {
        Rows::default().adopt(&Batch { shapes: &shapes, ..batch(records) }, &mut records.to_vec())
    };
    let most = with_size(MAX_PACKED_VALUE_BYTES);
    assert_eq!(adopt(&most.repeat(500)), Ok(()));
    assert_eq!(adopt(&most.repeat(512)), Err(Malformed), "no frame could have held them plain");
    assert_eq!(adopt(&with_size(MAX_PACKED_VALUE_BYTES + 1)), Err(Malformed));
    assert_eq!(adopt(&with_field(&[shapes.len() as u8, 0])), Err(Malformed), "it names no shape");
}

#[test]
fn a_batch_that_came_without_a_table_cannot_name_another_clients_shapes() {
    let shapes = batches_in(&body(&readings("metres", 9), None)).unwrap().shapes;
    let records = with_field(&[0, 0]);
    let writes = Writes { rows: Rows { shapes, saved_bytes: 0 }, ..Writes::one(ConnId(1), &batch(&records)) };
    assert_eq!(writes.iter().next().unwrap().1.packed_records().next(), Some(Err(Malformed)));
}

#[test]
fn an_issued_producers_rows_come_with_the_prints_of_their_plain_values() {
    let (records, caution) = (readings("metres", 40), Default::default());
    let plain = Batch { numbering: SlotAppend::default().into(), ..batch(&records) };
    let mut frame = BatchesFrame::with_capacity(0);
    frame.add(&plain, &mut Cutters::default());
    let batches = batches_in(&frame.finish()[frame::HEADER_BYTES..]).unwrap();
    let (packed, _) = batches.iter().next().unwrap().unwrap();
    let prints = Prints::of(plain.packed_records(), caution);
    assert_eq!(packed.numbering, SlotAppend { prints: Some(prints), ..SlotAppend::default() }.into());
    assert_eq!(Prints::of(packed.packed_records(), caution), prints);
}
