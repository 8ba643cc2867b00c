//! Listing S3 one request at a time, by its own continuation tokens.

use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use tidelog_tiering::{Cursor, Listed};

pub(crate) struct Lister {
    s3: AmazonS3,
    /// Empty, or ends with a slash.
    prefix: String,
    /// A directory bucket refuses to begin a listing at a name.
    is_directory_bucket: bool,
}

impl Lister {
    pub fn new(s3: AmazonS3, prefix: &Path, is_directory_bucket: bool) -> Self {
        let prefix = prefix.parts().map(|part| format!("{}/", part.as_ref())).collect();
        Self { s3, prefix, is_directory_bucket }
    }

    pub async fn list(&self, folder: &str, from: Cursor) -> object_store::Result<Listed> {
        let (prefix, mut options) = (&self.prefix, PaginatedListOptions::default());
        match from {
            Cursor::Near(name) if !self.is_directory_bucket => {
                options.offset = Some(format!("{prefix}{name}"))
            }
            Cursor::Token(token) => options.page_token = Some(token),
            Cursor::Start | Cursor::Near(_) => {}
        }
        let page = self.s3.list_paginated(Some(&format!("{prefix}{folder}/")), options).await?;
        let objects = page.result.objects.iter();
        Ok(Listed {
            objects: objects
                .filter_map(|it| Some((it.location.as_ref().strip_prefix(prefix)?.into(), it.size)))
                .collect(),
            next: page.page_token.filter(|token| !token.is_empty()).map(Cursor::Token),
        })
    }
}
