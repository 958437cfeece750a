package io.quorumlog.common.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The lowest feature level that has a record component, a variant of a sealed interface or an enum
 * constant.
 *
 * <p>Below that level a component is not written, and decodes to its default: null if it is {@code
 * Nullable}, {@link #defaultValue} for a number, boolean or enum, an empty string, array or
 * collection, the zero UUID, or a record of such defaults. Encoding another value there, or the
 * variant or constant, throws {@link LevelTooLowException}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();

  /** The default of a number, of a boolean (1 is true), or the code of an enum's default. */
  long defaultValue() default 0;

  /** Whether a lower level drops any value of the component instead of throwing. */
  boolean ignorable() default false;
}
