# `kahn cluster DIR` deleted another etcd's data

- **Found by:** A tester (a model).
- **How it showed:** `kahn cluster /data` on a store machine deleted `/data/etcd/member`, with no word. It also replaced any file named `environment`.
- **Cause:** It took whatever had its names for its own.
- **Fix:** The directory must be empty, or have the `environment` that every release writes first.
- **Test:** `a_directory_is_taken_only_if_it_is_empty_or_labelled`; `guards/cluster_deletes_an_etcd_in_its_directory`.
- **Cost:** A new cluster cannot be made among other files.
