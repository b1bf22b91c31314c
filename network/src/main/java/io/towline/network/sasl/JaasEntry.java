package io.towline.network.sasl;

import java.io.IOException;
import java.io.StreamTokenizer;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** One login module of a JAAS configuration. */
record JaasEntry(String moduleName, Map<String, String> options) {
  /**
   * Parses the value of {@code sasl.jaas.config}. Java clients and stock read it with {@link
   * StreamTokenizer}, which defines its escapes and comments.
   *
   * @throws IllegalArgumentException without any of the text, which holds passwords
   */
  static JaasEntry parseText(String text) {
    StreamTokenizer tokens = createTokenizer(text);
    try {
      String moduleName = readString(tokens, "the class of a login module");
      if (!readString(tokens, "a control flag")
          .matches("(?i)required|requisite|sufficient|optional")) {
        throw new IllegalArgumentException("expected 'required' after the login module");
      }
      var options = new HashMap<String, String>();
      for (int number = 1; tokens.nextToken() != ';'; number++) {
        tokens.pushBack();
        String expectation = "name=\"value\" as option %d, or a final ';'".formatted(number);
        String name = readString(tokens, expectation);
        if (tokens.nextToken() != '=') {
          throw new IllegalArgumentException("expected " + expectation);
        }
        options.put(name, readString(tokens, expectation));
      }
      if (tokens.nextToken() != StreamTokenizer.TT_EOF) {
        throw new IllegalArgumentException("expected nothing after the first ';'");
      }
      return new JaasEntry(moduleName, options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Omits the options, which hold passwords. */
  @Override
  public String toString() {
    return moduleName;
  }

  /** Unlike stock's, a word may start with a digit and contain punctuation, as user_a@b does. */
  private static StreamTokenizer createTokenizer(String text) {
    var tokens = new StreamTokenizer(new StringReader(text));
    tokens.resetSyntax();
    tokens.whitespaceChars(0, ' ');
    tokens.wordChars('!', 255);
    tokens.ordinaryChar('=');
    tokens.ordinaryChar(';');
    tokens.quoteChar('"');
    tokens.quoteChar('\'');
    tokens.commentChar('/');
    tokens.slashSlashComments(true);
    tokens.slashStarComments(true);
    return tokens;
  }

  private static String readString(StreamTokenizer tokens, String expectation) throws IOException {
    tokens.nextToken();
    if (tokens.sval == null) {
      throw new IllegalArgumentException("expected " + expectation);
    }
    return tokens.sval;
  }
}
