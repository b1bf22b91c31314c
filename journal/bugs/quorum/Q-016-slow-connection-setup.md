# Q-16: a connection setup of 2.5 s never completes

- **Found by:** an independent test of suspected limits.
- **Symptom:** Restarted controllers elected nobody, and a broker exited after 60 s.
- **Cause:** The timeout of a request that waited for the setup closed the connection.
- **Fix:** It fails only that request. The setup runs to its own timeout.
- **Test:** `SenderTest.continuesASetupThatOutlastsTheTimeoutOfItsFirstRequest`.
- **Cost:** A connection attempt to a silent host lasts for the setup timeout, 10 s by default, before the name is resolved again.
- **Same kind:** Every sender shares this code.
