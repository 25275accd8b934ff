# desk 4: a failed `picket certify` destroys the host's key

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With the key on another file system than the certificate, the key was replaced and the certificate was not. Neither service started again.

**Cause.** Both drafts were made beside the key, and a rename cannot cross file systems.

**Fix.** Each draft is made beside its own file, before either is moved.

**Test.** `a_key_on_another_file_system_is_replaced_with_its_certificate`, which failed without the fix.

**Cost.** None. A crash between the two renames still needs the command to be run again.
