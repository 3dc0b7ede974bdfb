# Page checksums, and a check in short transactions

## The problems

Each row had a checksum, but no index had. A flipped bit in an index made a search omit a row until the next daily check (issue 102).
And that check was one read transaction, which kept the write-ahead log from being reused. On a large journal the log reached its limit, and all commands stopped (issue 623).

## Checksums

| Option | Result |
|---|---|
| Compare each search with a table scan | The earlier fix, used until a start's check had ended. Its time grows with the journal, so it can't be permanent. |
| SQLite's `cksumvfs` extension | It is not in the amalgamation that `libsqlite3-sys` bundles. |
| SQLCipher's page MACs | Not tried: it adds OpenSSL, and other programs couldn't read the file. |
| A VFS shim of our own, on the same idea as `cksumvfs` | Chosen. It needs unsafe code, so it is a small crate, and the journal's crate still forbids that. |

Each page ends with its index and a CRC-32. SQLite verifies the write-ahead log's own checksums only in a recovery, so the shim verifies each frame that it reads too.
Otherwise a checkpoint would give a damaged frame a valid page checksum. A connection that holds the write lock is exempt, because a large transaction corrects its frames' checksums only when it commits.

The first version missed a second writer of the file: the code that copies pages again after a failed fsync. Its existing test found that.

A program that writes the journal with a plain SQLite leaves wrong checksums. The gateway then keeps the file and rebuilds it from the rows, which have their own.

## The check

It reads 1,024 rows in each transaction, and looks each row up in every index. That also finds an index page that has lost a write, which no checksum can.
SQLite's `integrity_check` can't be split, so a running gateway uses it only up to 32 MiB. A start after a damaged log, and a migration, always run it.

A backup and a replica's download still hold one transaction for the whole file. Sealed segments would bound those.
