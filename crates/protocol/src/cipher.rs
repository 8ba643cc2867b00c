//! Protecting what one node sends another by way of a client.

/// Authenticated encryption, with a key that every node has and no client does.
pub trait Cipher: std::fmt::Debug + Send + Sync {
    /// What may be shown to a client.
    fn encrypt(&self, message: Vec<u8>) -> Vec<u8>;

    /// The message, if a node of this cluster encrypted it and nobody has changed it.
    fn decrypt(&self, encrypted: &[u8]) -> Option<Vec<u8>>;
}
