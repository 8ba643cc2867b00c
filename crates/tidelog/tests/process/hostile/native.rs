//! Floods of frames that decode, and so get past every check that noise meets.

use std::io::Write;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::wire::{ClientFrame, Greeting, NodeFrame, Role};
use tidelog_protocol::{Random, codec, frame};
use tidelog_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::inventor::Inventor;
use super::{Attack, Target, connect};

const BYTES_OF_A_SHAPE: usize = 64 << 10;
const MAX_FLOOD_BYTES: usize = 4 << 20;
/// `Call Admin Change Reshard` is this deep.
const KIND_DEPTH: usize = 4;

/// Every kind of frame that begins with the variants of `path`: the names of its variants, and their numbers.
pub fn kinds(target: &Target, path: &[usize]) -> Vec<(String, Vec<usize>)> {
    let mut inventor = Inventor::new(target, path, 0);
    inventor.invent::<ClientFrame>(0);
    match inventor.choices.get(path.len()) {
        Some(next) if path.len() < KIND_DEPTH => {
            (0..next.len()).flat_map(|variant| kinds(target, &[path, &[variant]].concat())).collect()
        }
        _ => {
            let names: Vec<_> =
                inventor.choices.iter().zip(path).map(|(names, chosen)| names[*chosen]).collect();
            vec![(names.join(" "), path.into())]
        }
    }
}

/// `shapes` runs of up to `count` frames of one kind, each run of one shape. Short frames go first, since a few long ones
/// fill a queue.
pub fn flood(
    path: &[usize],
    (shapes, count): (usize, usize),
    targets: &[Target],
    random: &mut Random,
) -> Vec<u8> {
    let run = |_| {
        let mut inventor =
            Inventor::new(targets.choose(random).unwrap(), path, random.random::<u32>().into());
        let (mut bytes, shape) = (Vec::new(), random.random());
        for message in (0..count).map_while(|_| inventor.invent::<ClientFrame>(shape)) {
            frame::write(&message, &mut bytes);
            if bytes.len() >= BYTES_OF_A_SHAPE {
                break;
            }
        }
        bytes
    };
    let mut total_bytes = 0;
    let has_room = |run: &Vec<u8>| {
        let had_room = total_bytes < MAX_FLOOD_BYTES;
        total_bytes += run.len();
        had_room
    };
    let mut runs: Vec<_> = (0..shapes).map(run).take_while(has_room).collect();
    runs.sort_by_key(|run| run.len() > 2 * BYTES_OF_A_SHAPE);
    runs.concat()
}

/// It goes on until it is cancelled, or the node hangs up.
pub async fn send(attack: Attack, credentials: Credentials, flood: Vec<u8>) -> anyhow::Result<()> {
    let mut opening = Vec::new();
    frame::write(credentials.proof(), &mut opening);
    frame::write(&Greeting::from(Role::Client), &mut opening);
    let (mut answers, mut requests) = tokio::io::split(connect(&attack.node.listen, &credentials).await?);
    let sending = async {
        requests.write_all(&[opening, flood].concat()).await?;
        requests.flush().await
    };
    let reading = async {
        if attack.is_deaf {
            std::future::pending::<()>().await;
        }
        let mut bytes = Vec::new();
        while answers.read_buf(&mut bytes).await? > 0 {
            let mut rest = &bytes[..];
            while let Some(body) = frame::take(&mut rest, frame::MAX_BYTES).unwrap() {
                match codec::decode(body).unwrap() {
                    NodeFrame::Acks(all) => {
                        all.iter().for_each(|ack| attack.answers.count(names_in(&ack.status)))
                    }
                    answer => attack.answers.count(names_in(&answer)),
                }
            }
            bytes.drain(..bytes.len() - rest.len());
            bytes.reserve(64 << 10);
        }
        Ok(())
    };
    tokio::try_join!(sending, reading)?;
    Ok(())
}

/// Its first few variants.
fn names_in(answer: &impl std::fmt::Debug) -> String {
    let mut text = [0; 200];
    let _ = write!(&mut text[..], "{answer:?}");
    let text = String::from_utf8_lossy(&text);
    let names = text.split(|c: char| !c.is_alphabetic()).filter(|word| word.starts_with(char::is_uppercase));
    names.filter(|name| !name.ends_with("Id")).take(4).collect::<Vec<_>>().join(" ")
}
