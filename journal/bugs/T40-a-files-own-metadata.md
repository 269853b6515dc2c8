# T40. A load ignored what its file said of itself

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** A layer in AGD66 landed 205 m off. Routes in a column `geom`, or as text, were dropped. A duration of 20 minutes became 13.9 days.

**Cause.** The readers took only cells, and skipped a cell of a type that they did not expect.

**Fix.** [One reader](../tables.md) follows `crs`, `primary_column`, the encoding and Arrow's units, and refuses what it cannot follow.

**Cost.** A foreign system must be converted first.

**Tests.** `a_layer_is_read_as_it_was_meant_whichever_tool_wrote_it`, `a_layer_that_would_be_misread_is_refused_with_the_cause`, `a_system_is_taken_only_if_it_agrees_with_wgs_84_wherever_it_is_declared`.

**Attacked.** Each file of the first trials gave the right result on real processes. The backdrop still ignored its system: [T61](T61-what-leniency-let-in.md).
