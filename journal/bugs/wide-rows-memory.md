# A server's memory grew with the square of a table's width

**Found by** an independent model tester of stress cases.

**Symptom.** Reading a 16 MiB table of width 4,096 took a server to 1.3 GiB.

**Cause.** The whole row was copied, and kept, once per block of 64 values.

**Fix.** Each row is read once, and its blocks refer to it by index.

**Cost.** One sort of the ids per read of a table that is wider than 64.

**Test.** tests/exchange/test_wide_rows.py
