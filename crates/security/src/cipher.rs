//! Encrypting a message between nodes, for a client to forward.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use ring::rand::SystemRandom;
use tidelog_protocol::Cipher;

use crate::ClusterKey;

/// It is longer than a credential's id, so no credential has this key for its secret.
const PURPOSE: &[u8] = b"messages that clients forward";

impl ClusterKey {
    fn message_key(&self) -> LessSafeKey {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0.0), PURPOSE);
        LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, derived.as_ref()).expect("SHA-256 gives 32 bytes"),
        )
    }
}

impl Cipher for ClusterKey {
    fn encrypt(&self, mut message: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] =
            ring::rand::generate(&SystemRandom::new()).expect("the system has randomness").expose();
        self.message_key()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut message)
            .expect("no message is near the cipher's limit of 256 GiB");
        [&nonce[..], &message].concat()
    }

    fn decrypt(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = encrypted.split_first_chunk()?;
        let (nonce, mut message) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        let length = self.message_key().open_in_place(nonce, Aad::empty(), &mut message).ok()?.len();
        message.truncate(length);
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;

    #[test]
    fn only_an_unchanged_message_of_the_same_cluster_is_accepted() {
        let (ours, theirs) = (ClusterKey(Secret::random()), ClusterKey(Secret::random()));
        let encrypted = ours.encrypt(b"open at 42".to_vec());
        assert_eq!(ours.decrypt(&encrypted).as_deref(), Some(&b"open at 42"[..]));
        assert!(!encrypted.windows(4).any(|bytes| bytes == b"open") && theirs.decrypt(&encrypted).is_none());
        for place in 0..encrypted.len() {
            let mut changed = encrypted.clone();
            changed[place] ^= 1;
            assert!(ours.decrypt(&changed).is_none() && ours.decrypt(&encrypted[..place]).is_none());
        }
    }
}
