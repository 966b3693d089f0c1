# The picture marked a moved beam at its old place

**Found by** an independent tester (a model).

**How it showed.** After `kahn set --point`, the cross of a later integration was where the array file had put the beam.

**Cause.** `plots.py` drew the manifest's beams.

**Fix.** It draws each beam's direction at the middle of the integration, from the log's changes, as the filterbanks' headers have it.

**Test.** `science/picture_marks_a_beam_where_it_no_longer_points`.
