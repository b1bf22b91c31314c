package io.towline.server.format;

import io.towline.config.ConfigException;
import io.towline.config.Setting;
import io.towline.network.sasl.Scram;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses {@code --add-scram MECHANISM=[key=value,...]}. Errors never repeat the argument, which
 * holds a password.
 */
final class ScramArgument {
  private static final Pattern SYNTAX = Pattern.compile("SCRAM-SHA-(256|512)=\\[(.*)]");
  private static final Pattern ENTRY =
      Pattern.compile("\\s*(name|password|salt|saltedpassword|iterations)=\"?(.*?)\"?");
  private static final int SALT_BYTES = 24;

  private ScramArgument() {}

  static UserScramCredentialRecord parse(String argument) {
    try {
      return parseCredential(argument);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--add-scram: " + e.getMessage());
    }
  }

  private static UserScramCredentialRecord parseCredential(String argument) {
    Matcher matcher = SYNTAX.matcher(argument);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected SCRAM-SHA-256=[name=NAME,password=PASSWORD], or the same for SCRAM-SHA-512");
    }
    var values = new HashMap<String, String>();
    for (String text : matcher.group(2).split(",", -1)) {
      Matcher entry = ENTRY.matcher(text);
      if (!entry.matches()) {
        throw new IllegalArgumentException(
            "expected only name=, password=, salt=, saltedpassword= and iterations=, with no comma in a value");
      }
      values.put(entry.group(1), entry.group(2));
    }
    String name = values.getOrDefault("name", "");
    if (name.isEmpty()) {
      throw new IllegalArgumentException("name is required");
    }
    var scram = new Scram(Integer.parseInt(matcher.group(1)));
    int iterations =
        (int)
            Setting.parseLong(
                values.getOrDefault("iterations", Integer.toString(Scram.MIN_ITERATIONS)),
                Scram.MIN_ITERATIONS,
                Scram.MAX_ITERATIONS);
    byte[] salt =
        values.containsKey("salt")
            ? Base64.getDecoder().decode(values.get("salt"))
            : new SecureRandom().generateSeed(SALT_BYTES);
    byte[] saltedPassword;
    if (values.containsKey("password") && !values.containsKey("saltedpassword")) {
      saltedPassword = scram.saltPassword(values.get("password"), salt, iterations);
    } else if (values.containsKey("saltedpassword")
        && values.containsKey("salt")
        && !values.containsKey("password")) {
      saltedPassword = Base64.getDecoder().decode(values.get("saltedpassword"));
    } else {
      throw new IllegalArgumentException("expected either password, or salt and saltedpassword");
    }
    var keys = scram.deriveKeys(saltedPassword, salt, iterations);
    return new UserScramCredentialRecord(
        name,
        (byte) (scram.hashBits() / 256),
        salt,
        keys.storedKey(),
        keys.serverKey(),
        iterations);
  }
}
