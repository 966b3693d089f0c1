# An earlier release could not open a used disk, and the manual did not say so

- **Found by:** An independent tester (a model).
- **How it showed:** Back on df82f81 with a backup of the store, every worker exited with a deserialization error.
- **Cause:** By reading: a disk got a new kind of entry, which names a station's sender, under the same version.
- **Fix:** The manual and the changelog say that going back needs copies of the disks too; it was never promised without. A disk with an unknown version or kind of entry is refused in those words. The version stays, since 665b144 has that kind already, and raising it would only shut that build out.
- **Test:** `a_disk_with_a_later_format_of_label_or_kind_of_entry_is_refused_by_name`.
- **Cost:** None.
