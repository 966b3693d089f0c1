# `rm` never ended in a bucket with folder markers

- **Found by:** An independent tester (a model).
- **How it showed:** A store was moved to a bucket with its folders as empty keys that end in a slash. `rm` listed and deleted for ever, and so did every later `rm`.
- **Cause:** object_store's paths drop that slash. So the delete missed the marker, and the listing from its path on gave it again.
- **Fix:** The removal ends once a listing gets no further.
- **Test:** `tests/bugs/operator/rm_hangs_on_a_folder_marker.py`.
- **Limits:** The empty markers stay, since object_store cannot name them. After `init --restored`, `kahn jobs` may therefore name a removed job as lost.
