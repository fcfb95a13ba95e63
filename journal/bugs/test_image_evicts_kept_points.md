# Writes to a test image made thinning drop kept points

Found by an independent model tester's comparison of the manual with the promise that such writes never change the history.

**Cause.** Thinning and the wait for it used the disk's free space, which the images' overlays reduce. All kept points could go before an image was revoked.

**Fix.** Both count the overlays of test images as free. The images are still revoked when the disk itself is nearly full. Revoking them whenever thinning
lacks space would be worse: that is the steady state of a small disk, so no test image would survive there.

**Test.** `test_writes_to_a_test_image_cost_no_kept_point`.

**Cost.** While a large test image is open, compaction has less free space, and so writes more.
