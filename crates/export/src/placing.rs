//! How a staged file is put in its place once, though a loader may take it away as soon as it is there.
//!
//! In a folder that is a rename. S3 has none, but a multipart upload can be completed only once. So the file is uploaded to its
//! place without that last step, and a *ticket* beside the staged file names the upload. Every run completes the ticket's upload,
//! and no other.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::requests::{Store, found};

/// A ticket's name is its staged file's, and this.
pub(crate) const TICKET: &str = ".upload";

#[derive(Serialize, Deserialize)]
struct Ticket {
    upload: String,
    part: String,
}

/// Does nothing if another run has got there first. `content` saves fetching the staged file.
pub(crate) async fn place(
    store: &Store,
    staged: &ObjectMeta,
    name: &Path,
    content: Option<Bytes>,
) -> Result<()> {
    let Some(uploads) = store.plain.uploads.as_deref() else {
        return Ok(found(store.plain.objects.rename(&staged.location, name).await).map(drop)?);
    };
    let placing =
        Placing { store, uploads, staged, name, ticket: format!("{}{TICKET}", staged.location).into() };
    let earlier = store.get(&placing.ticket, 0).await?;
    let Some(ticket) = (if earlier.is_none() { placing.new_ticket(content).await? } else { earlier }) else {
        return Ok(());
    };
    let Ticket { upload, part } =
        serde_json::from_slice(&ticket).with_context(|| format!("{} is damaged", placing.ticket))?;
    let complete =
        async || uploads.complete_multipart(name, &upload, vec![PartId { content_id: part.clone() }]).await;
    let is_gone = found(store.ask(staged.size, complete).await)?.is_none();
    // The upload may have been aborted, or left behind when the export was moved.
    ensure!(
        !is_gone || store.head(name).await?.is_some() || store.head(&staged.location).await?.is_none(),
        "cannot tell whether the last run put {name} in place: if that file has been taken away, delete {}, \
         and if it never came, delete {}",
        staged.location,
        placing.ticket
    );
    Ok(store.delete(&staged.location).await?)
}

struct Placing<'a> {
    store: &'a Store,
    uploads: &'a dyn MultipartStore,
    staged: &'a ObjectMeta,
    name: &'a Path,
    ticket: Path,
}

impl Placing<'_> {
    /// The file's one ticket, which a rival may just have written, unless the file is staged no longer.
    async fn new_ticket(&self, content: Option<Bytes>) -> Result<Option<Bytes>> {
        let Self { store, uploads, staged, name, ticket } = self;
        let content =
            if content.is_some() { content } else { store.get(&staged.location, staged.size).await? };
        let Some(content) = content else { return Ok(None) };
        let upload = store.ask(0, async || uploads.create_multipart(name).await).await?;
        let part = store
            .ask(staged.size, async || uploads.put_part(name, &upload, 0, content.clone().into()).await)
            .await?;
        let own = Bytes::from(serde_json::to_vec(&Ticket { upload: upload.clone(), part: part.content_id })?);
        let chosen = store.create(ticket, own.clone()).await?;
        // A ticket is deleted only after its staged file. So if that is still there, no ticket came before this one.
        let is_staged = store.head(&staged.location).await?.is_some();
        if !is_staged || chosen.as_ref().is_some_and(|it| *it != own) {
            found(store.ask(0, async || uploads.abort_multipart(name, &upload).await).await)?;
        }
        is_staged.then(|| chosen.context(crate::destination::OVERTAKEN)).transpose()
    }
}
