//! Floods of frames that decode, and so get past every check that noise meets.

use std::collections::BTreeMap;
use std::io::Write;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::wire::{ClientFrame, Greeting, NodeFrame, Role};
use tidelog_protocol::{Random, codec, frame};
use tidelog_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::inventor::Inventor;
use super::{Attack, Target, connect};

/// Few shapes get past every check, so a flood tries many.
const SHAPES_IN_A_FLOOD: usize = 64;
const BYTES_OF_A_SHAPE: usize = 64 << 10;
const MAX_FLOOD_BYTES: usize = 8 << 20;

pub struct Shape {
    seed: u64,
    /// Of one frame.
    bytes: usize,
}

/// Some shapes of every kind of frame, by the names of its variants.
pub fn kinds(target: &Target, random: &mut Random) -> Vec<(String, Vec<Shape>)> {
    let (mut kinds, mut inventor) = (BTreeMap::<_, Vec<_>>::new(), Inventor::new(target, 0));
    for seed in (0..10_000).map(|_| random.random()) {
        if let Some(message) = inventor.invent::<ClientFrame>(seed) {
            inventor.variants.truncate(4);
            kinds
                .entry(inventor.variants.join(" "))
                .or_default()
                .push(Shape { seed, bytes: codec::encoded_bytes(&message) });
        }
    }
    kinds.into_iter().collect()
}

/// Runs of up to `count` frames, each run of one of `shapes`. Short frames go first, since a few long ones fill a queue.
pub fn flood(shapes: &[Shape], count: usize, targets: &[Target], random: &mut Random) -> Vec<u8> {
    let mut shapes: Vec<_> = shapes.choose_multiple(random, SHAPES_IN_A_FLOOD).collect();
    shapes.sort_by_key(|shape| shape.bytes > BYTES_OF_A_SHAPE);
    let mut bytes = Vec::new();
    for shape in shapes {
        let mut inventor = Inventor::new(targets.choose(random).unwrap(), random.random::<u32>().into());
        let end = MAX_FLOOD_BYTES.min(bytes.len() + BYTES_OF_A_SHAPE);
        for _ in 0..count {
            if bytes.len() >= end {
                break;
            }
            inventor.invent::<ClientFrame>(shape.seed).inspect(|message| frame::write(message, &mut bytes));
        }
    }
    bytes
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
                        all.acks.iter().for_each(|ack| attack.answers.count(names_in(&ack.status)))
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
