# CSV with spaces passed for plain lines

**Found by** an independent test of files, on release 0.3.0.

**How it showed.** Without `--csv`, `XX00 AAA,1` was stored under the key `XX00`, and the command exited with 0.

**Cause.** CSV was suspected only in a line without a space.

**Fix.** Input whose first two plain lines have equally many of a delimiter is refused, unless `--delimiter` is given or the values are JSON. That also refuses `van-7 52.1,13.4`, which cannot be told from `AB 52.1,13.4` with a number plate.
To judge every line would end a long-running pipe at one value with a comma.

**Cost.** Plain lines that look like a table now need `--delimiter`.

**Test.** `a_table_is_not_taken_for_plain_lines_because_its_lines_have_spaces`.

## Below a title

An independent test found that a title, or a short first row, still let a table pass. Now the first 16 lines are judged. To compare any two would refuse `a 1`, `b 2,3`, `c 4,5`.
So beyond the first two, the header must have no number, and the row must have one. A pipe whose first lines are stored already is judged no further.
The test is `a_table_below_a_title_or_with_a_short_row_is_not_taken_for_plain_lines`.

## One rule for the whole file

A real engine logger's file passed both rules, and gave 2,325 records with keys such as `0.000000,`. Its rows end in a comma and its header does not, so the first two lines differ, and no header matched a row. Each rule had been fitted to one file.

| option | result |
|---|---|
| A third case, for a delimiter at the end | Not built. A table of words below a title would still pass |
| Refuse every plain line with a comma | Not built. `van-2 late, wet` is a documented form, and would end a long pipe half way |
| More than half of the lines have equally many of one delimiter | Passes a header and a row below two lines of title, which the old rule refused |
| At least half, and at least two | Chosen. It replaces both rules, and needs no idea of a header or a number |
| The same for a pipe, after each line until one is sent | Not built. `cat file` would be refused for two early lines, where `< file` is accepted |
| The same for a pipe, once, by all that has arrived with its second line | Chosen. For `cat` that is its first 64 KiB or more |

A delimiter at a line's end is counted both ways. To drop it would split a table whose last column is sometimes empty into two shapes.

**Cost.** `a 1`, `b 2,3`, `c 4,5` now needs `--delimiter space`. It is the same bytes as a title, a header and a row.

**Tests.** `a_table_whose_rows_end_in_a_delimiter_is_not_taken_for_plain_lines` and `a_file_is_judged_by_all_its_lines_and_only_once`.

Of 68 variants of a table with spaces, as people and spreadsheets save it, all that have a row are refused, as a file and through a pipe. A header alone is one plain line, and is stored.

## What is left

A slow pipe's first line is sent before the second has come, as it must be for someone who types. If that is a title, the table below it passes.

A table of two columns with tabs is the same bytes as plain lines whose keys end at a tab, so its header is stored.
