# partial-put-counts-as-whole

State: fixed. Rank 2.

- **Found by:** a model tester, on a build of 0.7.0.
- **How it showed:** A `PUT` of part of a file, with `Content-Range`, got 200 as if it were the whole.
- **Cause:** Nothing read that header, and part of a list is often a valid list.
- **Fix:** An area, a scheduler and a pool answer 400, unless the range is the whole file.
- **Test:** `the_api_keeps_only_whole_documents_of_a_lawful_size`, in `crates/documents/tests/documents/sending.rs`.
