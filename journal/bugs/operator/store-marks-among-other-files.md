# A store deleted other files in `marks/`

Found by a developer (a model), who was holding every delete of the store to the rule that it must be kahn's own.

A store may be made in a directory or a bucket that has other files. With etcd, each new mark deleted all else in `marks/`, and `init --restored` removed that
folder whole. Now only names that kahn gives are counted or deleted. `a_store_among_other_files_deletes_none_of_them` shows it.
