# The dashboard restored the selected point while its text field named another

Found by a model tester.

**Symptom.** After a click on one bookmark and typing another without "Go", the rollback dialog targeted the first, and showed only its number. The reverse order had the same effect.

**Cause.** The text field and the selection were independent.

**Fix.** The field is empty or the source of the selection: typing clears the selection, and any other selection clears the field. The rollback and failover dialogs name what was selected.

**Test.** `test_operations_use_only_the_point_that_the_text_field_shows`, in Chromium.
