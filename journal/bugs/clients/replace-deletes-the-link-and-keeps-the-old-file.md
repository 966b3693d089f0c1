# `replace = true` deleted a symbolic link, and kept the old file

**Found by** an independent tester (a model).

**How it showed.** The job finished with its output in a plain file in the link's place. The link's target still had the earlier result.

**Cause.** The deletion went by the path as given, while the label and every other step go by the real one.

**Fix.** The real path is deleted. A link with no target is left, and the file is made through it.

**Test.** `clients/replace_deletes_the_link_and_keeps_the_old_file`.
