# Bug 945: a segment's corrupt inode blocks every start

**Found by** an independent test of the fix of bug 1004. On an ext4 image with one inode cleared by `debugfs`, each opening of the journal failed with `EUCLEAN`.

**Cause.** The name of a corrupt inode can't be renamed, replaced or deleted. A rebuild renames a damaged segment, and writes a damaged index again under the same name.

**Fix.** A rebuild first exchanges the directory for one with hard links to the other files, and keeps the old one as `journal-segments.damaged-N`. The file is then missing, which the rebuild and a replica's download already handle.

**Wrong guesses.** The first fix only classified `EUCLEAN` as damage. Ignoring the failed rename would not help an index, nor a replica that downloads the file again.

**Cost.** One `lstat` for each file in a rebuild. If the directory is a mount point, the exchange fails, and the error says to run `fsck`.

**Test.** `name_of_a_corrupt_inode_becomes_free_and_the_other_files_stay` covers the exchange. By hand on the image, the journal opened with 828 of 900 commands after a segment's loss, and with all after an index's.
