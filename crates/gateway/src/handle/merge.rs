//! Returns to the group the commands that only this replica's earlier journal holds.
//!
//! That happens when the other two replicas started an epoch without this one, on stale or empty disks.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use gerrow_runtime::print_warning;

use super::Gateway;
use crate::inbox::Operation;
use crate::journal::{JournalReader, is_damage, list_diverged_copies};

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
const TRANSACTION_COMMAND_COUNT: usize = 256;

impl Gateway {
    pub(crate) async fn merge_diverged_copies(self) {
        loop {
            for path in list_diverged_copies(&self.0.data_directory).unwrap_or_default() {
                // Any other failure is that of the group or the disk, which report it, and the next scan tries again.
                if let Err(error) = self.merge_copy(path.clone()).await
                    && is_damage(&error)
                    && fs::rename(&path, path.with_extension("damaged")).is_ok()
                {
                    print_warning!("gateway: cannot merge {}: {error:#}", path.with_extension("damaged").display());
                }
            }
            tokio::time::sleep(SCAN_INTERVAL).await;
        }
    }

    async fn merge_copy(&self, path: PathBuf) -> Result<()> {
        self.0.group.wait_until_current().await?;
        let (copy, current) = (JournalReader::open_file(&path)?, JournalReader::open_journal(&self.0.data_directory)?);
        let entries =
            tokio::task::spawn_blocking(move || copy.begin_read()?.list_differing_entries(&current.begin_read()?))
                .await??;
        if entries.is_empty() {
            return Ok(fs::remove_file(path)?);
        }
        for entries in entries.chunks(TRANSACTION_COMMAND_COUNT) {
            self.0.group.call_leader(Operation::Merge(entries.to_vec())).await?;
        }
        let kept_path = path.with_extension("merged");
        fs::rename(path, &kept_path)?;
        print_warning!(
            "gateway: merged {} commands from this replica's earlier journal, {}",
            entries.len(),
            kept_path.display()
        );
        Ok(())
    }
}
