# No reason named an absence record that could not be stored

Found by reading.

**Symptom.** A synchronous volume is missing, and the splitter cannot write `absences/` in its data directory. The stream's other volumes waited, and
`group status` named only the missing volume.

**Cause.** A stream reports one problem, and the missing volume hid the error of the epoch's start.

**Fix.** A stream that may record without a volume reports both.

**Test.** `test_reason_names_an_absence_record_that_cannot_be_stored`. There is no cost.
