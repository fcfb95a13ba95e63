# Revoking an attacher also revoked the splitter of the same name

Found by an independent model tester, in the record of issued certificates that 0.5.0 adds.

**Cause.** The record had one file per name, and a revocation takes every earlier certificate of that file.

**Fix.** Splitters have their own files. It costs nothing.

**Test.** `test_revoking_an_attacher_leaves_the_splitter_of_its_name`.
