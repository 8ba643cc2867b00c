//! The objects that are read whole: catalogues, pages, salvage lists and fences.
//!
//! ```text
//! format version: 2 | draft: 2 | a postcard value | CRC-32C of those, and of the object's name: 4
//! ```

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_protocol::codec::stored::Unmarked;
use tidelog_protocol::{Draft, codec};

use crate::{Bucket, Error, Name};

const FORMAT_VERSION: u16 = 3;
const HEADING_BYTES: usize = 4;
/// That of objects from before there were numbered fields.
const UNMARKED_FORMAT_VERSION: u16 = 2;

pub(crate) fn encode(name: Name, value: &impl Serialize) -> Bytes {
    let mut bytes = [FORMAT_VERSION, Draft::OF_THIS_BUILD.0].map(u16::to_le_bytes).concat();
    bytes.reserve_exact(codec::encoded_bytes(value) + size_of::<u32>());
    codec::encode_into(value, &mut bytes);
    bytes.extend(checksum(name, &bytes));
    bytes.into()
}

/// Whether an object is from before there were numbered fields.
pub(crate) fn is_unmarked(bytes: &[u8]) -> bool {
    bytes.starts_with(&UNMARKED_FORMAT_VERSION.to_le_bytes())
}

/// As it was before then.
#[cfg(test)]
pub(crate) fn encode_unmarked(name: Name, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(&([UNMARKED_FORMAT_VERSION, 0].map(u16::to_le_bytes), Unmarked(value)));
    bytes.extend(checksum(name, &bytes));
    bytes
}

pub(crate) async fn read<T: DeserializeOwned>(bucket: &dyn Bucket, name: Name) -> Result<T, Error> {
    decode(name, &bucket.get(&name.to_string(), None).await?)
}

/// Whether the object is there, and its value's encoding begins with these bytes.
pub(crate) async fn begins_with(bucket: &dyn Bucket, name: Name, bytes: &[u8]) -> Result<bool, Error> {
    let start = HEADING_BYTES as u64;
    match bucket.get(&name.to_string(), Some(start..start + bytes.len() as u64)).await {
        Err(error) if error.bad_object().is_some() => Ok(false),
        read => Ok(read? == bytes),
    }
}

pub(crate) fn decode<T: DeserializeOwned>(name: Name, bytes: &[u8]) -> Result<T, Error> {
    let checked = bytes.split_last_chunk().filter(|(body, sum)| checksum(name, body) == **sum);
    let (mut value, _) = checked.ok_or(name.damaged())?;
    let heading: [[u8; 2]; 2] = codec::take(&mut value).map_err(|_| name.damaged())?;
    let [version, draft] = heading.map(u16::from_le_bytes);
    match version {
        FORMAT_VERSION => {
            Draft(draft).check().map_err(|why| Error::Failed(format!("{name} cannot be used: {why}")))?;
            codec::decode(value).map_err(|_| name.damaged())
        }
        UNMARKED_FORMAT_VERSION => codec::decode(value).map(|Unmarked(it)| it).map_err(|_| name.damaged()),
        other => {
            Err(Error::Failed(format!("{name} has format version {other}: run the tidelog that wrote it")))
        }
    }
}

/// Writes an object, and makes sure that the store gives the same bytes back.
pub(crate) async fn write(
    bucket: &dyn Bucket,
    name: Name,
    value: &(impl Serialize + Sync),
) -> Result<(), Error> {
    let bytes = encode(name, value);
    bucket.put(&name.to_string(), bytes.clone()).await?;
    if bucket.get(&name.to_string(), None).await? == bytes { Ok(()) } else { Err(name.damaged()) }
}

fn checksum(name: Name, body: &[u8]) -> [u8; 4] {
    (codec::checksum(body) ^ codec::checksum(name.to_string().as_bytes())).to_le_bytes()
}

#[test]
fn an_object_of_another_draft_is_refused_and_not_taken_for_damaged() {
    let name = Name::Catalogue(1);
    let mut bytes = encode(name, &7u8).to_vec();
    assert_eq!(decode::<u8>(name, &bytes).ok(), Some(7));
    bytes.truncate(bytes.len() - size_of::<u32>());
    bytes[2..HEADING_BYTES].copy_from_slice(&(Draft::OF_THIS_BUILD.0 + 1).to_le_bytes());
    bytes.extend(checksum(name, &bytes));
    let error = decode::<u8>(name, &bytes).unwrap_err();
    assert!(error.bad_object().is_none() && error.to_string().contains("of the same draft"), "{error}");
}
