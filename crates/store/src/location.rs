//! Where a store is.

use std::fmt;
use std::path::PathBuf;

use crate::error::At;
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl Location {
    pub fn parse(text: &str) -> Result<Self> {
        let refuse = |cause| Err(Error::refused(format!("store {text:?}"), cause));
        match text.split_once("://") {
            None if !text.is_empty() && !text.starts_with("s3:") => {
                Ok(Self::Directory(std::path::absolute(text).at(text.as_ref())?))
            }
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                if bucket.is_empty()
                    || !bucket.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
                {
                    return refuse(
                        "expected a bucket's name after s3:// (a server's address goes in AWS_ENDPOINT_URL)",
                    );
                }
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => refuse("expected a directory or s3://bucket/prefix"),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(root) => write!(formatter, "{}", root.display()),
            Self::S3 { bucket, prefix } if prefix.is_empty() => write!(formatter, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}
