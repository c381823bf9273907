# Lists that an answer leaves out, in Java

**Status:** current.

**Summary:** The check that a generated client keeps all of every answer now lets `notices` and `closes` come back as empty lists where the answer had neither. An independent check found it as strict as before.

A page of the feed leaves those two fields out when they are empty, as it does `events`. Java's generator initialises every list, so its model of such a page had two more fields, and `test_a_client_keeps_all_of_every_answer` failed. No page of that test had ever lacked `events`.

The test demanded that the model equal the answer. It still does, after removing either of these two fields if the answer lacks it and the model has it as an empty list. Any other value there fails.
The history now has a notice, and three more calls ask for notices, so both fields are also compared where they are not empty.
